# A second loss of ballots passed for the first

**The problem.** Five of 3,000 seeds failed with a stall or a refusal ([4163](4163-the-checks-of-the-first-fixes-of-0-7-0.md)). One of the refusals hid two wrong answers.

| seed | who was wrong | the cause | the story |
| --- | --- | --- | --- |
| 820000221 | the product | A feed whose unread log was lost answers 410, but meets no gap, and the erasure looked only for gaps | `an-erasure-beside-a-feed-whose-log-is-lost` |
| 820001161, 820002712 | the simulator | A client read a new table in one site, and wrote in another that had never served it. The API allows "not ready" there. The check now allows that answer and `table-not-found`, and only until the site has answered any client | `a-site-is-cut-off-before-it-hears-that-a-table-is-ready` |
| 820001987 | the simulator | Settling waited for a successor that had died before it had a folder, and the operator looked only at folders. The wait is right: nobody can tell that it has not copied a neighbour | none, as only the operator changed |
| 820001222 | the product | See below | `a-paused-server-ends-its-reopening-after-another-loss` |

**Seed 820001222** showed a patch that all three replicas refused, since a loss had closed its epoch, though the ballots had granted it.

**The first guess was wrong, and found a bug.** The epoch that a loss closes was written only to the site's own catalog. If that is lost again before another site has heard, the second loss closes the same epoch. A reservation from between the two is then taken for new, and its patch is applied twice. `ballots-are-lost-again-before-another-site-has-heard` showed that. The ballots now reopen only once every site has the epoch. They ask every site before they raise it too, or a site that is cut off would end two more epochs at each try.

**The real cause.** Empty disks mark their loss with a claim on epoch 1, and the row that ends a loss replaces any lower claim. A mover had been paused in the middle of an earlier reopening. Its last write arrived after the next loss, and passed for the end of that one. Nothing was closed, and again a patch could be applied twice.

| option | why or why not |
| --- | --- |
| Claim the epoch that the catalog has | The catalog is lost with the ballots, and a join would wait for it |
| A random id for each loss | A new format, and a list that must be merged |
| **The write names the terms that each replica knew when it told of the loss** | Chosen. Every loss takes a join, which every surviving replica records before the joiner reads from it. One optional field |

**Disks can also forget a loss,** if they are put back. The tables' replicas then refused every round until the epochs had caught up. A replica that refuses a row now claims its epoch in the ballot group, which changes nothing in a group that knows of it. The first patch still fails (`ballots-forget-a-loss-that-replicas-remember`).

**The cost** is argued. No request and no move pays anything. A reopening takes two more exchanges with every site, for which it had to wait anyway to settle the groups.
