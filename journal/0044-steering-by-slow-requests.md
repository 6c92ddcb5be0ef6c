# Steering the copy by slow requests

**Problem.** An operator must not have to guess a safe rate, and the rate that clients bear differs a hundredfold between machines.

| option | |
| --- | --- |
| a fixed number of lanes | The first version. Eight lanes a mover are sixteen cores a site |
| compare each half second's p99 with the usual one | With 25 writes in half a second, that is the slowest write. Not built |
| **count the requests over 1.15 times the quiet p99, and integrate the excess over 1%** | It settles just where the whole move's p99 is 1.15 times, and needs no percentile of a small sample. `ThrottleTest` shows that for three machines a hundredfold apart |

Reads and writes have a rate each and the lower holds, because the worse of two noisy counts always looks bad. A stretch pays before
it starts, so that 48 moves do not begin in one burst, and small ones pass large ones.

**What failed.**

- *The quiet p99 was learnt from laps that were not quiet.* Twenty small moves just before the benchmark's window had p99 at 55 ms with hardly
  a byte copied. The rate then climbed from 37 to 113 MiB/s while reads were at 2.7 times. Laps whose median is a fifth above the better ones' are now left out.
- *A small stretch paid for 2 MiB and got the rest back afterwards.* Refunds came in bunches and were lost: 1,000 tables of 100 KB at 10 MB/s took 17.8 s and not 10. It now pays what such stretches have lately held.
- *A cancel waited behind a throttled stretch*, 14 s at a cap of 2 MB/s. A waiting stretch now notices, and none is larger than 4 s of the rate.

**What it cannot steer.** The steps of a move, which are statements to the catalog, and the mirror writes. Two changes make those
cheaper, both on reasoning alone, as the one run that was to measure the first was spoilt by noise. Mirror writes wait up to 500 ms to share a statement and a sync, and a step that every site reaches by itself is no longer told as news.
