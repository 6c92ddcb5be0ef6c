# Three more ways to doubt a deleted document

**Found by** reviews ([2801](2801-erased-with-documents-in-doubted.md), [3015](3015-what-the-further-fixes-cost.md)) and the simulator ([2964](2964-a-cancelled-mirror-saves-a-deleted-document.md)). Each saved a deleted document in `doubted/`, for lack of a voucher.

| cause | fix | the story, which failed before |
| --- | --- | --- |
| The replicas that had one were silent | Nothing is saved or purged until a quorum of each remaining site has answered. 2801 had overlooked that waiting is a way out | `an-old-disk-waits-for-those-who-can-vouch` |
| A hearing left none: the mirror was sealed unfilled, or the node is of an earlier release | The mover looks for the voucher, and without it lists the markers, as for a node that is away | `a-sealed-unfilled-mirror-outlasts-a-collection` |
| Release 0.6.0 had heard the copy | Its `heard#` rows count while the table covers each collection's baseline, and no site or disks of those sources have been lost | `an-earlier-releases-hearing-still-counts` |

`a-keeper-loses-what-an-earlier-release-heard` checks that a last copy is still saved. Both forge the rows: no earlier release was run. That the second cause was 2964's is inferred.

Two older stories changed. In `a-replica-that-was-sealed-unfilled…` the last copy is now served, and not only saved. `an-erasure-waits-for-doubted-documents` loses its vouchers, where it had silenced them.

**What no fix can close.** A disk is put back after an erasure, and all who could vouch have lost their disks, or had purged under an earlier release. The argument of 2801 holds for that, and `OldDisksTest` is expected to fail. That test had shown nothing, as its write never reached the old copy. It does now.

**Cost.** One more read for each hearing, and a list if a collection follows a cancel closely. With over a million markers it waits for that purge instead. A purge with rows in doubt waits out a cut.
