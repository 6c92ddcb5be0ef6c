# The failing seeds of the last 3,000

These are the 17 of [4562](4562-the-tests-and-seeds-after-the-second-changes.md). Each test below was seen to fail without its fix.

| seed | who was wrong | the cause | the test |
| --- | --- | --- | --- |
| 14, such as 840000062 | the product | A replica loaded every row that a feed asked about in one step. After a page of large rows it now answers no, which at worst repeats a key. The four that 4562 names were replayed, and pass | `FeedRepeatsTest.theTwinsOfTheLargestRows…`, as stories have no large rows |
| 840001685 | the product | A successor's term was out when one neighbour died. The other was restarted before the takeover, and forgot which term it had replaced: [2809](2809-a-killed-predecessor-could-not-stand-in.md) had left that. The successor now keeps that neighbour's earlier answer, for as long as both keep their terms | `a-witness-restarts-before-a-successor-takes-over` |
| 2400000146 | the product | A folder in `aside/` had rows of a collection's target, which another site had logged. It could not carry to that shard before its fill, and the fill waited for the folder. It now needs no carry if a whole quorum has those rows | `a-folder-is-set-aside-before-a-collections-fill` |
| 2400000155 | the simulator | The restore had ended, by naming a missing object, in a site that had retired its retirer. The simulator's operator deleted such tables only in the remaining sites. It now checks the cause and deletes them there too | none: stories have no backups |
| 3500001176, found since | the simulator | A retirement surfaced late, and the operator deleted a table that lay only in that site. The checks went on before the deletion had landed, and crashed on the missing table. They now wait for it | none: nothing in the product changed |

**Not chosen for the second:** the neighbour could keep its word in its proof in `/dev/shm`. That also covers an answer that was lost, but changes a stored record, which an earlier release would take for no proof. So a neighbour that is restarted before any of its answers has arrived still leaves the group to an operator.

**Not chosen for the third:** the call `copies` could pass over the collection's own target. It would need a new field, and two collections could still wait for each other's targets. What stays, by argument only: the wait does not end if that folder alone has such a row, as after its site was retired.

## Two gaps in the tests

**A feed from before format level 6.** `a-feed-from-before-format-level-6-leaves-nothing-out` makes the same record by a clock from before 1970. With the fix taken out, it loses its change.

**A site's earlier patch.** Patches merge by top-level field, and each site always set the same two, so a later one could rightly replace what an earlier had set. In new ranges of seeds each patch now has a field of its own too, and a site that has shown one must go on showing it, even if the patch's own site has lost its disks. The 300 seeds play as before. On the last commit that had [the eras](4500-a-later-era-outranks.md#taken-out-again), this check fails `a-patch-outlives-its-sites-old-disks-and-its-next-patch`, which is the first of that review's findings. It does not see a patch that no remaining site has shown or acknowledged.

## New seeds

2,373 ran on five builds while the code still changed, so this is no count for one commit: 1,150 from 850000001, 293 with backfills from 2500000001, and 930 with archives from 3500000001, with gaps. One failed, 3500001176. All but 160 had the check of patches. The last 464 ran on one commit after that seed's fix. Ten of the 14 seeds with large rows were not replayed, as 4562 does not name them.
