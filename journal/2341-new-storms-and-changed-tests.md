# New storms, and a second opinion on changed tests

Someone who wrote none of the product added faults that no storm had, and read the others' changes to tests and checkers from 53ef2a98 to 4ea11d28.

## The runs

**None lost an acknowledged write, served a stale read, or brought a deleted document back.** All ran once, on two shared cores, mostly three clusters at once. So the storms had few requests and moves, and times say nothing. None was run against a product that was broken on purpose.

| commit | case, in `by-hand/` | requests, moves | verdict |
| --- | --- | --- | --- |
| c060f33c | `a-storm-of-bad-disks`: rot, short writes, no descriptors, one-way cuts | 42,845, 14 | ok |
| c060f33c | `a-storm-of-power-cuts` | 17,711, 2 | ok |
| 1c733c25 | `reservations-grow-old`: 453 repeats in 14 minutes | | ok. None got 410 |
| 1c733c25 | `a-site-returns-from-a-power-cut` | | **FAIL**: it lost nothing, but served after 51 s, of 30. Its server took 26 s to start, so it needs quiet cores |
| 349c53f4 | `a-storm-of-joins`, in which four seats were taken over through a predecessor | 11,101, 1 | ok |
| 63ca1d71 | `a-storm-of-two-releases`, half of it on 53ef2a98 | 6,209, 4 | ok |
| 516dabcc | `all-calls-in-a-storm`, with collecting | 6,510, 1 | ok |
| 516dabcc | Four parts of collecting, among them the new one beside a retirement | | ok |
| 516dabcc | `calls-to-the-letter` | | **FAIL** in its rates: see below |
| 0d91b82f | `all-calls-in-a-storm`, with two nodes given up amid rot | 10,038, 3 | ok |

With `FROM_COMMIT`, `format-3-opens-whole` passed from 53ef2a98, and `upgrade-goes-back` from 3cafaf5e. Fourteen of the successors that CI does not play passed too, on commits from 53ef2a98 to 0d91b82f.

**The check of rates was wrong.** It allowed under twice a token's rate in its first 8 s on two servers, and met 43 a second for 20. But each server may allow the whole rate for about ten seconds, and 53ef2a98 gave 34 to 40.
Counted by the second, a token got 40 for four or five seconds, and then 20. The check now allows under twice the rate in 20 s, and under 1.5 times in the last 8.
Its first run failed its lower limit, beside three other clusters, where a request took 2 s. With the cores to itself it gave 20 to 21.

## Others' changes to tests

Those that are not listed only follow the code, or add to it.

| change | verdict |
| --- | --- |
| One look of a hold must stop all compaction (700fa617) | Stricter, which undoes the laxer row of [2140](2140-the-last-check.md) |
| Expected failures became assertions: a hold that runs again (e1b016ae), a neighbour's death in a handover (8c2761ba), and the two of [2340](2340-the-successors-read-side-by-side.md) (1c8a0a9b) | Stricter. The last made the tests of proofs rest on the time of a file on disk, so theirs now lie in `/dev/shm` |
| The checkers of erasure, purged writes and feeds' expiry (9b51be39, 490c630c) | Stricter |
| The simulator's last checks wait for removed nodes too (6114ce63, 91f8c63d) | As strict for answers. The limit is the same, but later checks begin only after the operator has acted, as for dead nodes |
| A joining site's own disks count when it deletes a folder (43154022) | As strict |
| A page that the Java client read ahead is judged from the call that asked for it (8400ab7a) | As strict for each request |
| A read with `atLeast` may find nothing for an old write that went with a retired site or lost disks, once the table has collected (72e6bc1b) | **Laxer.** The API asks for `503 not-yet`. The guarantees now say so |
| Six stories have other steps (87667374, 63ca1d71, 1ff9e405, d252d911, 93870b47) | As strict: they expect the same answers, and catch the same rules |

The storms still excuse a refused removal beside a joining successor, which a predecessor that has restarted cannot end.
