# Mixed requests for large documents ended a server

**Found by** an outside test. One token's 255 clients got, scanned, wrote and followed a moving table of 1 MB documents. A server with the default heap of 256 MiB ran out of memory within 20 s, with no fault.

**Cause.** The guess was that the rooms, each sized as if it were alone, had filled together. A heap dump showed that this was only a part. About 165 MiB were alive:

| MiB | held by | counted? |
| --- | --- | --- |
| 36 | the rows of finished reads, kept by `Watches` for up to half a second | nowhere |
| 30 | two batches' bodies | yes |
| 24 | the copies of those bodies' documents | no |
| 31 | calls that waited to be sent | apart from the admission |
| 14 | feeds' changes | in turns, not in bytes |
| 22 | rows of writes and reads under way | no |

And the heap was not full. Each document lay in a region of its own, which the collector never moves, so a large array found no gap.

**Fix.** A poll that ends empties its watches. A batch drops its body once it is parsed. Scans, feeds' pages, large writes and batches' rounds share one room in bytes, and rows that wait to be shown have a small one. A server's heap has regions of 4 MiB. Journal 5601 has the sizes, and why.

**Cost.** See there.

**Tests.** `QuorumsTest.theWatchForASlowReplicaKeepsNoRow…`, `RequestAdmissionTest`, `ResourceBudgetTest.smallTakesOfOtherTokens…`, and the case `by-hand/mixed-large-requests-end-a-server`.
