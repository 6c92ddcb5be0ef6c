# All tests side by side

**The problem.** `.ci/run` took 40 to 48 minutes on 32 cores ([0811](0811-the-runs-after-the-later-fixes.md), [1292](1292-the-runs-after-the-last-fixes.md)). Maven ran one module after another, and the scenarios and the cases after their modules' other tests.
A failure in `lab` hid all of `cli`. And a case that said UNSURE was one more skipped test among dozens.

## What each phase takes

Each job ran in a session of its own, sampled through `/proc`, on 14 or 24 cores of a machine that other work shared. `suite/costs.txt` has every job.

| phase | jobs | their times, added up | the longest | CPU |
| --- | --- | --- | --- | --- |
| the build with its checks, from clean, on 24 cores | | 75 s | | 385 s |
| unit tests, stories and seeds | 21 | 1,304 s | 277 s, 400 seeds on four threads | 3,100 s |
| ITs | 16 | 2,126 s | 348 s, `RestartsIT` | 4,300 s |
| scenarios, up to three on a cluster | 11 | 1,924 s | 261 s | 9,400 s |
| `overload`, alone | 1 | 68 s | | 580 s |
| scripted cases | 34 | 3,843 s | 342 s | 6,700 s |

The tests take 24,000 s of CPU, so 32 cores cannot do with less than 12.5 minutes, and 80% of them with less than 15.6.
Playing the schedule on these figures gives 17.3 minutes, and about 20 with the build and `overload`, at a peak of 52 GiB, 6 GiB of disk and 17,600 threads. **That is a calculation.** No whole run had been made when this was written.

## Options

- **Maven's `-T` alone.** Not tried for the tests: a module waits for the tests of those below it, and `lab` and `cli` hold 87% of the CPU.
- **JUnit's launcher for each job.** It would copy each module's settings for Surefire. A job through Maven takes 4 s at the least, which is little enough.
- **Cores of its own for each job.** Scenarios and local clusters size their tables, rates and pools by the cores that they see, so that would have changed the workloads.
- **One queue of all jobs, admitted by measured cost.** Chosen. Scenarios still share clusters, though at most three do now.

## Wrong guesses

- *Memory is the limit.* Cores are, and next come process ids: a scenario has 3,000 threads, and the machine 32,768 ids.
- *Seeds can soak up idle cores at a low priority.* The machine was then never below 92% busy, the simulator's other tests took two to six times as long, and `upgrade` had a p99 of 4.8 s before its first fault. It passed.
  Now a simulator's job has four threads, which it claims like any other, and a session's weight follows its cores. Neither was measured by itself, and other work shared those cores.
- *A test's JVM takes what it needs.* The seeds' took 22 GiB, for 1 GiB that was alive. Each now has the 6 GiB of heap that it would get on the smallest machine.
- *Longest first is all.* The short unit tests came last, and they fail most often. They now go first.

Clusters draw their addresses from 61,184 prefixes, and a run has some hundreds of pairs alive together, so about one run in a hundred would have had two meet. None was seen to. The draw now passes over a prefix that a socket has.

## UNSURE

All 34 cases said ok, so none had to be mended. An UNSURE now fails the run, unless the machine lacks something that the case names, or the case has declared that very message.
One does: `old-disk-hears-a-retired-site` waits 20 s for notices that the link holds for 30, as its sibling did in [0906](0906-a-case-that-healed-too-soon.md). It was not seen to miss, and its timing is unchanged.
