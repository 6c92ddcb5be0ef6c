# Collecting markers, and the late replica

**The problem.** A deleted key stayed on disk for ever. A move can leave old markers out, but a replica that missed the deletion carries the document back when it is purged. The story `a-late-replica-misses-a-collected-deletion` shows that without the rule below.

## The options

None but the last was built. The others were dropped on a counterexample.

| option | why not |
| --- | --- |
| Collect only once every replica and folder covers the deletions | The move waits for a dead node. And a disk that is put back later is not safe: what is salvaged from it is compared in full |
| Delete markers in place, after the move | An old disk of the same storage then keeps the document, and write-back spreads it |
| Drop every marker with an old timestamp | A failed delete, or an expiry, can land with an old timestamp after one site has filled the document |
| Take the fill's own baselines, chunk by chunk | One site's is later than another's fill, with the same result |
| Wait for the ballots' epoch to close | It takes 15 to 25 minutes. A scan of the open records, and a round on each, does the same at once |
| **One baseline before any fill; a single replica's carry adds no key from below the floor** | Chosen. `protocol/README.md` has the rules |

**What it gives up.** A write from below the floor that survives only on a late replica, after lost disks or a retirement, is dropped. Nothing can tell it from a deleted one. A conditional create counts as old if it came before its site's switch, since its root is the least.
If every site's disks of the old copy are put back while it is live, or after a rollback has begun, a deleted document can return.

**Erasure** is a job beside the orders, since it waits for dead nodes and feeds. Logs lose the old copies' entries up to the floor. RocksDB keeps deleted keys in sorted files, in the write-ahead log and in the MANIFEST: `FileEraserTest` finds them in all three.
Its Java builder lacks the two options that begin a new MANIFEST, so they are set by reflection. Each erasure rewrites the whole log column of each replica, and reads the table once more in each site.

## What failed

- The salvage of a damaged folder made a carry of its own, without the floor, and brought a document back. A story found it.
- A guest site waited for its hosts' fill, and they for its baseline. A story and a seed found it.
- A site that was still joining had copied the logs, and was not asked to erase. Three of 165 seeds found it.
- A node whose disk was put back after the erasure kept the keys in its files. The outside check found it. Each run of a replica now asks the others what they have erased.
- Later orders did not repeat the floor, so the collecting order was never pruned.
- A mere claim counted as a key's row, so a restore brought a deleted document back. Reading found it, and `MarkerFloorTest` shows it.
- An erasure also thinned the log of a copy that was purged after the feeds had been checked, and a feed missed a patch. Reading found it, and a story shows it. Now only earlier copies are erased.
- A feed that has expired holds up an erasure until it is deleted. That stays, and the simulated consumer deletes it.

After those fixes, 273 seeds in which every run collects erased 1,120 moves. In 7 more a site found old markers that had been kept; their causes were not traced. One seed failed for another reason: an operator could not reopen the lost shard of a table that was not promoted yet. That is mended.

## Broken on purpose

The history checker needs no rule of its own for this: a deletion is a floor for later reads, whether or not its marker is still stored.
But in the scenario `erasure` only the busy table was recorded, where few keys stay deleted. The other table now has 24 recorded documents too, which are deleted while a node is dead.

| one short run each | result |
| --- | --- |
| Nothing broken | Passed |
| A late replica carries old keys | Failed once the damaged disk was put back. The checker found 48 reads of deleted documents among the new record's 192, and 9 among the busy tables' 44,025, as `STALE_READ` and `READ_WENT_BACK` |
| A node says that it has erased, and rewrites no file | Failed at the search of the files, and was then stopped. No client can see this fault, so no history can show it |

## The cost

`KEYS=N lab/src/test/cases/run by-hand/time-a-collection`: two sites of three nodes on three cores of a busy machine, with no traffic. Half of the keys are deleted, and the others have 400 bytes. Plain and collecting moves took turns.

| keys | plain, until purged | collecting, until purged | until erased | the nodes' CPU: plain | until erased |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 4.5, 2.3, 2.6 s | 3.9, 3.2, 3.2 s | 8.9, 8.2, 7.8 s | 4.3, 2.4, 2.4 s | 5.7, 5.2, 4.5 s |
| 200,000 | 9.6, 8.1, 8.2 s | 6.3, 6.6, 6.2 s | 11.3, 12.8, 11.8 s | 11.8, 9.2, 8.1 s | 11.0, 9.9, 9.3 s |

Each piece of a fill that meets an old marker reads the log since the baseline. That was not measured under heavy writes. If the log no longer reaches back so far, the markers are kept.

## A patched row's 4 MiB stays

A patch gets 413 once the names removed since the last put fill the row. Folding the row into a new base would overrule another site's acknowledged patch. Forgetting old removals would let an earlier patch of that name win, and give one version two texts. Both need a point that every site has passed, which a site in a cut does not have. So the refusal stays.
