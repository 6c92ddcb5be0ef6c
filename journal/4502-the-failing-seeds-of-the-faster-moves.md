# The failing seeds of the faster moves

These are the seeds of [4362](4362-the-tests-and-seeds-after-the-first-changes.md), and those that have failed since. Each was replayed on its own commit, and passed there with its fix.

| seed | who was wrong | the cause | the story |
| --- | --- | --- | --- |
| 830000080 | both | Two sides retired each other while a site was being added, and it got both fences. [2621](2621-a-site-lost-while-another-joins.md) accepts that, and has the operator retire it. But nothing told the operator, and the simulator's did not do it. Its movers now say so, and the simulator acts only on those words | `a-site-joins-while-the-others-retire-each-other` |
| 830000271 | the product | Streams begin only after a join's first attempt. That attempt read another site's whole log at two round trips a page, while its neighbour had long had it all. The failure in its status was an old one. A join now takes all that a neighbour has once that begins to vote | `a-join-takes-the-other-sites-rows-from-a-neighbour` |
| 830001584 | the simulator | It looked for unsettled groups before the lost ballots had been reopened, found none, and so its operator never saw to the dead node that they then waited for. It now waits for the reopening first | none: no story's recovery ends before a reopening |
| 94 | the product | A new site's nodes could not tell their new disks from lost ones, and did without a dead node elsewhere only until the site was counted ([2550](2550-a-new-site-waited-for-a-dead-node.md)). Every site now gets a row before the new one serves, and a table's group goes by the lack of that. We first blamed the wait for foretold rows | `a-counted-site-that-has-never-served-waits-for-no-dead-node` |
| 3000000037 | the checker | It took a read for the witness of a write that was sent later, on the other side of a fence, since the read's version overruled that | `each-side-has-a-winner-after-the-sites-have-retired-each-other` |

**Not chosen for the first:** a new site could drop the fence that it had not agreed to. Fences only grow, and name no author. **For the second,** the attempt could end when any neighbour votes. In a lag of minutes, that would throw away a round trip that is nearly over.

**The seed that did not end** is 830001497, and has no loop. Replayed on adcda592 with its trace, it ended after 26 minutes on crowded cores, at 199.5 s of simulated time, and every promise held. Its logs keep 1,000 bytes, so the catalog of eight busy tables is compared in full all the time, while it grows. A seed now fails after five minutes of its own CPU, with its stack and its simulated time. So one of this kind fails too, until it is replayed with more `--cpu-seconds`.

**A dead successor** ends its ballots' wait once it is removed and its seat has another. `lost-ballots-wait-for-a-dead-successor-until-it-is-replaced` shows that, and needed no change.
