# A failed put can undo a later patch

**Open** (K6), and found by a review. A plain write fails, and lies on one replica or on the wire. A later round does not see it, and keeps the old root. The plain write then lands, and wins. `AssumptionsTest` shows it, and is expected to fail.

| option | why not |
| --- | --- |
| A round takes a new root | That is the build without the rule `keep-root`. The story `a-plain-put-overtakes-a-conditional-one` then loses an acknowledged put, which is worse. It also breaks the rule that a plain write beats another site's conditional one |
| The round's row voids its own site's earlier plain writes | The merge stops being an order. Another site's put beats the round, the round beats the failed put, and that can beat the first |
| A round reads all three replicas | It misses a write on the wire, and one dead node would stop all conditions |
| The failing server leaves a note | It fails because it reaches no quorum |

What would work is that a plain write first stores its version at a quorum, and that a round which meets such a version has a quorum refuse that write, for readers' write-backs and the streams too. That is a second sync for every plain write, and a new kind of row. It was not built.
