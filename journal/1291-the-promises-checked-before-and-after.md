# The promises, checked before and after the last fixes

Outside testers, who wrote none of the fixes, recorded clients under faults and judged the record against [the promises](../lab/PROMISES.md). **No run lost a write or gave a wrong answer.** None was repeated, and none is left out.
The *copy* of the check adds reserved writes with late repeats, puts that are given up, second starts, wrong node clocks, and old or empty disks across a site. Its new rules were never seen to fail.

| seed | commit | check, shape | requests | verdict |
| --- | --- | --- | --- | --- |
| 9501 | 2cd97f44 | first, three | 89,878 | ok |
| 9502 | 2cd97f44 | copy, small | 54,780 | ok |
| 9503 | 2cd97f44 | first, rings | 28,627 | ok, but **late**: 186 s |
| 9505 | 2cd97f44 | first, cql | 34,142 | ok |
| 9506 | 2cd97f44 | copy, wide | 10,694 | **unsure**: stopped for time before its retirement, and 59% of its requests failed |
| 9507 | 2cd97f44 | copy, small | 8,169 | ok |
| 9601 | 631821c8 | first, rings | 53,936 | **failed**: a copy was never expired. That [fix was undone](1265-an-undone-move-was-shown-as-undoable.md) |
| 9602 | 631821c8 | copy, wide | 52,809 | ok |
| 9603 | b4f5f6fa | first, three | 99,094 | ok |
| 9604 | bfa893c7 | first, cql | 64,755 | ok |
| 9605 | bfa893c7 | copy, small, with old and empty disks | 55,310 | ok, but **late**: 152 s |

9602 to 9605 also expired the copies of moves that are not `undoable`. An author of fixes then ran the unchanged check on bfa893c7, seed 9611, in the shape `rings`: ok, but **late**, at 128 s.

## Moves that ended late

B7 gives moves 120 s after the faults. Three runs here and two before took 128 to 251 s, one of them on a machine that was not overloaded. All moves ended. A run that is ok keeps no record, so seed 9611 was run again with `--strict-times --keep`.
Its time went to [needless look-ups](1310-a-carry-looked-up-what-it-would-never-write.md) and [reads that timed out](1311-replicas-that-differ-were-asked-again-one-by-one.md), for [one old copy after another](1284-a-purge-of-very-many-old-copies.md).

Neither check has a stalled or full disk, or a loss of power. The other testers found their bugs by reading the code first: see [the index](README.md#what-the-next-testers-found).
