# The runs after the last fixes

The last change to the product's code is ca094cb4. The commits after it add one test that is expected to fail, and text. All runs shared one machine of 32 cores, whose load was mostly 100 to 400.

| what | commit | result |
| --- | --- | --- |
| `.ci/run` | 2cd97f44 | passed, in 47 minutes |
| `.ci/run` | 386aab14 | **failed**: a test took a pass's label for an error code. The label was moved |
| `.ci/run` | dd56cd06 | **failed**: [a rare path was not taken](1280-a-rare-path-was-too-rare.md) |
| the short scenarios | 9fc6c3a0 | **three failed**, and it was stopped after ten. `site-crash` met [a fault of the audit](1283-an-audit-took-a-put-on-its-way-for-deleted.md). The other two are below |
| `.ci/run` | ca094cb4 | passed, in 48 minutes beside other work |
| the review's 82 cases, unchanged | 78fb244d | all ok |
| seeds 5100001 to 5102000 | 386aab14 | **two ended late**: [1247](1247-a-page-grew-back-to-the-size-that-failed.md), [1248](1248-more-changed-keys-than-a-mover-remembers.md) |
| seeds from 5110001 | 78fb244d | none of the first 3,596 failed, and it was stopped there |
| seeds 5130001 to 5140000 | 631821c8 | **one ended late**: [1284](1284-a-purge-of-very-many-old-copies.md). None lost a write |
| `./decant demo` and `mvn verify`, in a fresh clone on 2 cores that other work shared | bfa893c7 | passed, in 7 and 18 minutes |
| the long form of `retire`, `stranded`, `flapping`, `clocks`, `stranded-no-hints`, `new-credentials`, `rolling-restart`, `upgrade`, `long-lag` | b06ed016 to 631821c8 | passed |

In that stopped run, `upgrade` and `upgrade-from-last` had a tenth of their requests refused or timed out, and no wrong answer. Ten threads of seeds, a long scenario and the outside check ran beside them at the same priority, and the load was over 300.
That is the likely cause, and was not proved. Their limits are unchanged, and both passed in the next CI.

**Never run in their long form since 555dafc:** `cut`, `backlog`, `rush`, `paused-node`, `overload`, `bad-disks-wide`, `two-bad-disks-wide`, `soak` and `soak-rings`. So the promises about time that only those hold have not been checked on this code.
