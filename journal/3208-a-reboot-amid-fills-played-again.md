# A reboot amid fills, played again (K61)

All eight runs of [2280](2280-a-return-votes-before-it-copies.md) had missed the 10 s, on two cores that other builds used too. `by-hand/a-reboot-amid-fills` now ran twice, unchanged, on three cores of its own.

| run | it voted after | and was ready after |
| --- | --- | --- |
| 1 | 4.4 s | 4.4 s |
| 2 | 6.4 s | 7.4 s |

Both passed, and nothing was changed. They had missed few fills, so they do not refute the 86 s of real machines. A node is ready only once it has copied what it missed, as the next may then be stopped, and no bound can cover a copy of any size. Its vote does not wait for that.
