# Large patches hold other tables' requests (open)

**Found by** a review ([3263](3263-a-healing-and-the-largest-merges.md)), which guessed that small writes wait in one lane with rows of megabytes.

**Tried.** Such rows got a lane and room of their own in `WriteQueue`. In a unit test a small write then waited for at most 2 of 12 large ones, and not 9. Real processes gained nothing, so it was not kept. These are one run each, on three cores, and no request failed.

| | worst median of 5 s | longest |
| --- | --- | --- |
| as it is | 1.9 s | 5.7 s |
| with that lane | 1.8 s | 5.3 s |
| as it is, beside dumps of threads | 2.2 s | 6.2 s |

**Likely cause.** The nodes' loops are busy. One had used 13 s of CPU, and its disk's writer 0.4 s. In 7 of 24 samples a loop was taking the SHA-256 of a whole cell, which each `Row.head` of a patched row does anew.

**Not tried.** Keeping that digest with the row, and giving large rounds a share of a server's time. Clients that patch without a rest would use up the first's gain.

**Test.** `by-hand/clients-beside-large-patches`, expected to fail. It is timed, and near its bound: 44 of 14,901 requests took 5 s.
