# A gone node is passed over on evidence

## The problem

A site behind a cut can found a group on a node that another site has drained and removed. The other two replicas wait for it, and so does the next drain.
The first fix admitted a successor if the group showed no bytes, but silent replicas show none either (1963).

| evidence that the node never voted | verdict |
| --- | --- |
| No replica shows bytes, or holds a shard | One lost disk and one replica that missed a fill look the same |
| The group was never offered to a placement | That fact may still be in another site |
| The neighbours learn a term that marks the seat as vacant | Terms spread in joins, so one emptied disk would convince the other |
| **Both neighbours answer that they know no term of it** | Chosen. It could have voted only after each had synced one |

Only the last was built. Two emptied disks give the same answer, so it counts only for a node that had also been found to hold nothing. A group that was founded on two such nodes waits for an operator.
Without the rule, `a-drained-node-votes-before-its-removal-lands` breaks a promise.

Another story found that a drained node which was switched off could not be removed once such a group had arrived: it got `last-copy`. The same evidence now lets it go.

**A group that is listed on none of its nodes** was thought to hold up a drain. The first story passed without any fix, because the movers' search for expired documents calls every group, and a call makes a node look.
With that call refused, the drain never ended. Movers now list such replicas themselves.

## Tighter checks

Three of the checks of 1841 are as strict as its last column asks.

- A successor that is admitted before its join counts as a lost disk only if the operator gave up the seat's holder. The stale read that only a reviewer had found is now a story, `a-successor-that-never-voted-is-given-up`.
- A site that loses its host is excused alone.
- The short scenarios of nodes allow no failed request.

Asking what could fail a request there found a real fault. A move goes on once two replicas have a shard. If one of them died just then, requests failed while the third copied it, though only one node was down.
They now ask the third again, for about five seconds. A shard that takes longer to copy still fails them.

## Still open

- The simulator counts the lost disk of a successor that never voted as a loss of its seat. That is too lenient.
- Between a successor's first announcement and the end of its join, its seat has no vote. A neighbour that dies then stops the group, once for 110 s on real processes. Finishing from an intact predecessor would mend that, but changes the join, and has not been modelled.
