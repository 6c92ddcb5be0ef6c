# The runs after the fixes of the testers' finds

The last change to the product's code is edf600ee, and 6530b60e has it. All runs shared one machine of 32 cores, whose load was mostly 100 to 500.

| what | commit | result |
| --- | --- | --- |
| `.ci/run` | 5131a831 | passed as far as it ran: all but the module `cli`, with the 28 short scenarios. It was then stopped |
| the tests of `cli` on clusters, and the 33 scripted cases | 1a8a3b1c | passed. `ReleaseIT` was skipped, as that build makes no archive |
| `.ci/run` | 6530b60e | **failed**, by one request in the scenario `upgrade`. All before it and the other 27 scenarios passed. It did not come to `cli` |
| the unit tests of `cli`, and its scripted cases | bfac0675 | the unit tests passed, and 22 of the 33 cases had said ok when it was stopped |
| the review's 82 cases, unchanged | f3cf0345 | 81 ok, and one **unsure** |
| seeds 4100001 to 4103000 | a5e00eb1 | none failed |
| seeds from 4200001 | 6530b60e | none of the first 7,633 failed, and it was stopped there |
| the outside check, seed 9401, three rings, 33 faults | 6530b60e | ok: 45,110 requests, 151 moves. Moves took 181 s to finish, where B7 allows 120 |
| its copy, seed 9402, three rings, 26 faults | 6530b60e | no rule broken in 39,517 requests and 161 moves, but **unsure**: the machine's wall clock gained 97 s, so its last audit never began |
| the long form of `site-crash`, `empty-disk`, `old-disk`, `upgrade-from-last`, `retire`, `dead-destination`, `kill-each-step`, `planted`, `two-bad-disks`, `woken-mover`, `lost-hints`, `full-disk`, `full-destination`, `bad-disks` | e96b4633, before these fixes | passed |
| the long form of `ghost-promotion`, `stale-servers`, `lag` | cde102de | passed |

The other 17 long forms were not run. `two-bad-disks-wide` was stopped by hand in its second minute, for the CPU.

## Left open, with no cause found

Both were taken up in [1230](1230-a-stopping-server-reset-connections.md) and [1231](1231-a-restart-forgot-a-stop.md).

- **`upgrade`:** one request of 43,965 met a `SocketException` while the servers of e7a84db were stopped in turn. No answer was wrong. The load was near 280. A connection that the kernel had accepted when an old server closed its port would explain it, and was not shown. It was not run again, and the test is unchanged.
- **`sstable-deleted-while-running`:** the node did not stop within 120 s of a SIGTERM, and its logs were not kept. A second run, for the logs, said ok, which excuses nothing. A node that starts again by itself just then may forget the signal.
