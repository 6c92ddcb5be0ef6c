# The runs after the last fix

The last change to the code is 6a6ff996, in the Java client. All of this ran on one machine of 32 cores, mostly overloaded, so no limit on time was judged.

| what | commit | result |
| --- | --- | --- |
| the 62 cases of the review that the project does not carry, unchanged | 6a6ff996 | all ok |
| the 29 scripted cases of the project, which include the other 20 | 16a466b6 | all ok but `old-volumes-in-a-new-container`, which is expected to fail |
| 10,000 new seeds, 2000001 to 2010000, with the new faults | 16a466b6 | none failed, in 434,967 moves |
| the outside checker with the additions of [0690](0690-the-promises-checked-again.md): shape `three`, seed 9108, 5 minutes, 101,213 requests | 6a6ff996 | ok |
| `.ci/run`, with the short form of all 28 scenarios | ee82679d | no test failed, in 45 minutes beside other work |
| `./decant demo` on 2 cores, already built | 6a6ff996 | every promise held, in 169 s |

## What failed on the way

- Seeds 14 and 1001025 failed the new check of retentions, which was wrong ([0664](0664-a-retention-that-was-cut-short.md), [0770](0770-a-review-of-the-changed-tests.md)). That ended one campaign after 1,033 seeds.
  A second was killed after 901, with no failure, when the machine ran out of memory.
- `twoOldDisksAfterARebootAreFoundOutByTheirNeighbourInACut` timed out once. A node that was still starting deleted the order to go on that it had just been given. It now clears old orders first of all.
- `emptied-node-hears-a-retired-site` was UNSURE once. The retired site heard of its retirement three writes after the healing and rightly stopped, so the case never got to its point.
- `old-disk-hears-a-retired-site`, which is expected to fail, said ok twice, and was made to show its bug again (0752).

## Not run

The long form of any scenario, `mvn verify` on 2 cores, and the new disk faults on real clusters of four sites.
An upgrade from 555dafc with TLS was tried once. No answer was wrong, but 129 connections were closed, most before the first restart. The load on the machine is the likely cause, and that is not confirmed.
