# The last runs

The last change to the product's code is 57218a3b. The commits after it mend one test, add one that is expected to fail, and add text. All runs shared one machine of 32 cores, whose load was mostly 200 to 900.

## The promises, checked by outside testers

| shape, seed | commit | result |
| --- | --- | --- |
| `cql`, 9701 | 4194d3d2 | ok |
| `three` with more faults, 9702 | 4194d3d2 | **unsure**: stopped before its retirement. **Late**: a purge took 378 s, which fits [1310](1310-a-carry-looked-up-what-it-would-never-write.md) |
| two rings with more faults, but no retirement, 9703 | 4194d3d2 | ok |
| a stock ring | 4194d3d2 | no rule about documents broke. It said **FAIL**, for the tester's own side tables, and for a purge that outlasted a shortened patience |
| `wide`, 9761 | 27c09277 | ok, but **late**: the sites agreed 387 s after a retirement, of 180. One pass took 301 s on a starved machine. That cause is likely, and was not proved |
| `three`, 9781, and `small`, 9782 | 57218a3b | ok, and nothing late |

None lost a write or gave a stale read.

## The rest

| what | commit | result |
| --- | --- | --- |
| `.ci/run` | 2d5b510c | **failed**: `upgrade-from-last` had requests refused. A long scenario ran beside it, and reads took a second even before its first fault. Its limits are unchanged |
| `.ci/run` | 57218a3b | **failed**, in [one test with a race of its own](1385-a-test-trusted-stale-gossip.md). All else up to `lab` passed, with all 28 scenarios. The tests of `cli` passed in a run of their own, and the mended test's class after it. No whole run followed |
| the review's 82 cases, unchanged | 57218a3b | all ok in the end. `repair-done-falsely-after-retirement` was **unsure** at first, as its repair outlasted the case's patience on a starved machine, and ok when given the processors. Two earlier rounds were stopped, with five cases unsure because their clusters or tables did not come up in time |
| seeds from 6110001 | 57218a3b | none of the first 3,448 failed, and it was stopped there, short of 10,000 |
| `./decant demo`, in a fresh clone on 2 cores | f367ca31 | passed, in 5 minutes |
| `mvn verify`, likewise | f367ca31 | passed, on cores that other work shared |
| the long form of `cut`, `paused-node`, `rush`, `overload`, `bad-disks-wide`, `two-bad-disks-wide` | 4194d3d2 to a55e04d9 | passed |
| the long `backlog` | 97f9fe4e | **failed**, with 64 s of 60: [1370](1370-single-rows-starved-beside-an-import.md) |
| the long `backlog` and `rush` | f367ca31 | passed. `backlog` read back in 39 s |
| the long `soak-rings` | 27c09277 | stopped for time after some 1,500 moves, **with no verdict** |

**The long `soak` has not run since 555dafc.** The other long forms last ran as [1292](1292-the-runs-after-the-last-fixes.md) says, or earlier.
