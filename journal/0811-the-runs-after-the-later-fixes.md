# The runs after the later fixes

The last change to the code is 59e6a7fc. All but the demo shared one machine of 32 cores with each other.

| what | commit | result |
| --- | --- | --- |
| `.ci/run`, with the 28 short scenarios and 29 scripted cases | 59e6a7fc | passed in 40 minutes; no case was skipped |
| the review's 82 cases, unchanged | f56e1793 | all ok. One no longer reaches its point ([0829](0829-a-promotion-blamed-the-healthy-site.md)) |
| seeds 3100001 to 3106000 | 39582f31 | none failed |
| seeds 3200001 to 3210000 | 354de141 | three failed: [0802](0802-a-late-promotion-ended-a-retention.md) and [0803](0803-the-last-checks-met-a-creation.md) |
| seeds 3300001 to 3310000 | 59e6a7fc | none failed, in 399,905 moves |
| `mvn verify` in a fresh clone, on 2 cores | 59e6a7fc | passed in 14 minutes |
| `./decant demo` on 2 cores of a quiet machine, three times | 59e6a7fc | every promise held, in 138 to 139 s. 555dafc took 120 to 146 s |

An earlier `.ci/run`, on f56e1793, failed in its first minute ([0804](0804-a-warning-of-the-jvm-failed-a-test.md)). The long form of the scenarios has not been run since 555dafc.
