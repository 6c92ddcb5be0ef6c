# Two checks of the simulator, and the last runs

The full CI on 9dad3b40 failed twice. Both changes below are to checks, and both were wrong: see [3800](3800-the-last-checks-called-a-site-without-a-catalog.md) and [3802](3802-one-doubt-excused-every-later-one.md).

- In `an-erasure-waits-for-doubted-documents`, the check of 3621 wanted a voucher though all disks were lost. It now counts only the purges from before a row was first doubted.
- In seed 21, the last checks called a new site's catalog that was catching up. Its nodes had been left out of the wait for readiness, and are now held to it too.

Against 7a7b6a39, three runs each, 9dad3b40 moves as fast and takes no more CPU for a request. Beside a move, the median p99 rose from 14.0 to 17.9 ms for writes, and from 6.9 to 8.0 ms for reads. The quiet time's gap of 3416 did not recur.

On 9950373e, both soaks passed with `--moves 330`, and so did the long `paused-node`. The other long scenarios, most cases in `by-hand/`, and 10,000 seeds on one commit were not run.
