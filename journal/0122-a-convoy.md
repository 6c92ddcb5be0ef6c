# The sites of a move keep together

Four runs of `lab bench move`, 2 GB, in order, on one machine of 32 cores. All had the changes of 0121.

| the pace | MB/s | p99 in ms, reads / writes: before, during, after | counts |
| --- | --- | --- | --- |
| as it was | 49.2 | 3.3 / 6.1, 4.9 / 8.0, 4.0 / 7.0 | no |
| the same | 45.8 | 4.4 / 7.2, 5.3 / 8.9, 3.7 / 6.3 | no |
| it passes over quiet laps with a bad tail | 13.3 | 3.6 / 6.9, 4.2 / 7.4, 3.1 / 5.9 | at the edge |
| **and the sites keep together, aiming at 1.2 and not 1.15** | 21.9 | 4.0 / 7.4, 5.0 / 8.9, 4.2 / 7.8 | yes |

## The fast runs were a bug

In the first two, the rate climbed to 200 MiB/s and more while clients were well over the limit. We printed what the movers heard. A third of their forty quiet laps were from before the previous move, when the
benchmark had been probing for capacity. Laps were passed over by their median, and some of those had a good median and a p90 of 9 ms. So "normal" was far too slow, and anything looked tolerable.
Laps are now judged by their p90, reads and writes apart. **0113 blamed the JIT for its 41.5 MB/s at 1.38 times; it was probably this.**

## Four integrators, one machine

Mended, the pace had one site at 13 MiB/s and another at 60, which then stood idle for half of the time. A site that learns a quiet p99 a few percent too low slows down. But three quarters of what its clients feel
is the other sites' copying, so that does not help, and it slows down further. The others find more room, and take it. The move goes at the speed of the slowest.

| option | verdict |
| --- | --- |
| one pace from all sites' requests (not built) | wrong wherever sites are really apart: one site's clients would pay for another's room |
| a rate that is only proportional to the slow share (not built) | cannot drift apart, but keeps the limit only on the machine that it was tuned for |
| every site's own rate is cut to the slowest (not built) | eight noisy rates that each pull the others down, and never up |
| **each keeps its own rate, but copies no faster than the slowest that is being held back** | costs no time, since a move needs every site. One small replicated write a second from each mover that is held back |

A site's own rate may run up to twice ahead of what it uses. One that waits for others no longer takes that time for quiet. With the most cautious of eight estimates in charge, we thought that there was room to aim at 1.2.
The two changes were not timed apart. **There was not:** two of the next three runs were over the limit (0123), and the aim is 1.15 again.

Where sites share nothing, this gains no speed; it only spares the clients of the faster sites. And a site with a backlog of its own, as after an outage, catches up no faster than the slowest copies.
