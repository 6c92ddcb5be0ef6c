# A higher floor under the copy's rate

**Problem.** The long form of `stranded` failed in three runs of five, with no wrong answer. Its two tables of 100 MB did not move within 2 minutes. Every scenario now has a table of documents up to 1 MiB,
which makes the clients' p99 jump about (373 ms before any fault, in one run). The throttle took that for the copy's doing, and sat at 2 to 4 MiB/s. A byte counts twice, so that is 1 to 2 MB/s for the whole site.

P4 says that moves finish within minutes, and the rule is to fix the system and not the test.

| option | |
| --- | --- |
| keep the floor of 2 MiB/s, and the rule that what clients see below 4 is normal | That rule was meant for just this case, and did not get the rate up |
| a floor of 8 MiB/s, with the same rule below 9.6 | It then learns the copy's own harm as normal: the unit test in which holding back does help failed |
| **a floor of 8 MiB/s, and no such rule** | One heuristic fewer. On separate machines a fixed 29 MB/s raised p99 only 1.15 / 1.19 times, so a seventh of that should do little harm there |

The unit test of the deleted rule went with it. **What it costs:** on one small machine that holds four sites, a copy now hurts clients more than it did. We did not measure by how much.
This treats a symptom. The cause is steering by p99 at all.
