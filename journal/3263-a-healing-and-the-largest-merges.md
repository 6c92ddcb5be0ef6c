# Clients beside a healing, and beside the largest merges (K51)

Both were **found by** reviews, and left unplayed by [2890](2890-slow-nodes-played-again.md). `by-hand/clients-beside-a-healing` has two sites of three nodes on three cores, and each serves 100 requests a second of another table. These are one run each.

| behind the cut | the cores | failed | worst median of 5 s | longest | agreed after |
| --- | --- | --- | --- | --- | --- |
| 200,000 documents | shared with seeds | 0 of 14,880 | 312 ms | 1.2 s | 50 s |
| 8 rows of 3.7 MB of removed names in each site, with 8 clients that patch them without a rest | shared | **6 of 13,838** | 2.3 s | 6.7 s | 45 s |
| the same, with the second fix below | shared | 0 of 12,302 | 2.4 s | 4.8 s | 37 s |
| the same | its own | 0 of 13,020 | 2.2 s | 5.5 s | 43 s |

No lease lapsed.

**The unpaced sender is mere slowness.** The sending site's worst median was 36 ms, and its longest request took 338 ms.

**Merges on the loop** had two faults.

- Only a sync freed the loop between two merges, and one that changes nothing needs none. The queue now rests a millisecond then. So a turn of a replica merges at most a page and one change of each kind. All four runs had this. `LargeMergesTest` fails without it.
- A merge made several objects for each name: 44 MB for a row of 3 MB. It now compares and copies bytes. `PatchedFieldsTest` fails without that, and holds the result to the merged maps.

**Still open.** The last two runs show little gain, and come close to the 5 s of a call, so that they failed nothing may be luck. The guess is that each patch reads, sends and syncs its whole row, in the same lanes as other tables' requests. That was not profiled.
