# The departures from the design, checked

**Problem.** [1500](1500-a-fill-in-two-passes.md) and [1501](1501-the-steps-on-groups.md) changed the design's rules for moves: a barrier on either copy, a switch without a carry, a fill in two passes, and the origins of a half-filled shard.
Their changes to the C++ model were not kept, and the last was never modelled. We put all four into the model anew, and attacked them with stories.

| model | histories | failed |
| --- | --- | --- |
| Either barrier, and a switch without a carry if the mirror kept its terms | 1,000,000 | 1 |
| The same, with a handshake at COPIED | 1,000,000 | 3 |
| And with the mover's second handshake at MIRRORING | 2,000,000 | 1 |
| All that, the two passes, and the origins | 500,000 | 0 |
| Control: the switch ignores the terms | 35,724 | 5 stale reads |
| Control: a restart does not forget the origins | 200,000 | 2 lost writes |

About 1.9 switches in a history went without a carry. The five failures of the first three lines were all a `consistent` that came too soon, and none was a stale read or a lost write.

## A step that a catalog loses

The three of those that we read had one cause. A site loses every disk of its catalog, just after it wrote MIRRORING and before any other site has that. Its servers load their views without the mirror, and write to the source alone, until the step comes back.

**That was also a stale read,** which the model did not find and a story did: `a-source-dies-after-a-lost-step-has-come-back`. The design finds such a write by the handshake and the carry before the switch. With the source dead that carry was skipped, though the mirror had kept its terms.
A site now also shakes hands at COPIED, when every site has the step, and before the carry whose terms it records. And one that does without its source first passes a barrier on the target, as another site may have carried such a write.

**The early `consistent` was real too:** `a-write-misses-the-mirror-while-a-step-is-lost`. Another site ends COPIED by the barrier on the target, which takes the confirmation of MIRRORING at its word.

| option | why not, or what it costs |
| --- | --- |
| Give MIRRORING to every site before the first handshake | A round between the sites for each move. Not built |
| The waiting site orders the other's carry | Its calls would cross the very ring that lags. Not built |
| Repeat the step until it takes less than a lease | A slow carry would never end. Not built |
| **If the step took longer than a lease, give it to every site, and repeat it once** | Built. A catalog that has lost its disks stays shut for that long, so a short step has lost nothing |

The last line was not put into the model, which has no time. A mover that is paused for the whole loss, between that look at its clock and its write, still confirms.

## What the seeds and the stories found

Six of the first 1,500 seeds failed, none with a wrong answer to a request.

| failure | cause, and fix |
| --- | --- |
| The sites differed for good (1 seed) | East's fill took rows without logging them. Every site then lost the source, and west filled its mirror without them. The model lets its backstop mend that, which takes two weeks. At MIRRORING a site now checks that the source still covers its mirror's lineage, and otherwise carries back: `a-source-is-lost-between-two-sites-fills` |
| Barriers on the catalog never ended (5 seeds, all with a log of a few entries) | A comparison counted only up to the vector of the batch that began it. So each batch that waited behind it needed another. It now counts up to the sender's latest vector |
| A cancel stalled until an operator reopened the table (2 stories) | The primary had lost all its disks, and the purge sealed the mirror from which it could have been filled. A purge now restores its keeper first |
| A new server called every placement unknown (`BatchTest`) | It had not read them yet. It now says that it is unavailable |

## What a seed costs

About 300,000 events. Forty seeds took from 0.15 to 24 s of CPU, 2.1 s in the median, on a machine whose load was over 200. The profile is flat: 11% went to the simulated disks' trees, 15% to coding calls, and no other method took 3%.
