# The checks of the first fixes of 0.7.0

All of these ran on b1952c68. After it, only documents and the rolling restart's case changed.

| check | result |
| --- | --- |
| Every test, as CI runs them | 2,876 passed, none failed, 35 skipped or expected to fail |
| An outside check under faults, in two shapes | No violation in 112,245 requests and over 200 moves. It drew no lag, and no two bad disks |
| Conditions beside empty and old disks of the catalog | No violation in 15,991 requests. They went on 15 to 28 s after each fault |
| 29 outside cases of earlier bugs | All ok |
| Seeds 820000001 to 820003000, with 23,038 moves | **5 failed.** None with a lost write or a wrong answer |

The failing seeds are open, and for none is it settled whether the product or the simulator is wrong.

| seed | what it shows | a first reading |
| --- | --- | --- |
| 820000221 | An erasure waits for a feed that answers 410 | What [4120](4120-a-collection-waits-until-it-is-alone.md) was meant to end. Full disks came before it |
| 820001161 | A condition fails in a site that is cut off | That site had yet to hear of the table's creation, and the client had read it in the other |
| 820001222 | A patch fails after the recovery | Both sites had lost every disk of the catalog, 40 s before |
| 820001987 | A group is not settled four minutes after a loss of ballots | The wait of [4082](4082-lost-ballots-end-their-rows.md). Not traced |
| 820002712 | A patch fails where none may | Not traced |

**Leads.**

- For 5 s after it loses both neighbours, a replica takes no rows from another site ([4100](4100-rows-from-another-site-are-foretold.md)). If that site is destroyed meanwhile, those writes go with it, where 0.6.0 kept them on that replica. This is by reading.
- The simulator's operator revives a dead node that a collection or a loss of ballots says it waits for. That could hide a needless wait.
- The storms still make their tables with `home: any`. Tables with a home meet faults on real processes only in the scenario `home` and the case `a-home-is-retired`.
- A server or mover of 0.6.0 that the level has shut out stays unready, and does not log why.
- Listing a replica's files stalls a snapshot for about 2.7 ms for each terabyte, up to once a second.
