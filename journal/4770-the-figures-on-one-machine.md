# The figures on one machine

**The problem.** No figure of this release had been taken with `lab bench move` itself. These are all of its runs on a quiet machine of 32 cores. A run takes about ten minutes, so each was made **once,** where the method asks for three, and none alternated with an earlier build.

The first three ran 3cf26db0, where advice could lower a shared machine's floor to a third ([4621](4621-shared-machines-and-a-first-batch.md)). The others have the floor restored, as it is released. Seconds leave out the holds.

| floor | options | the host withheld, of the CPU time used | batches, MB/s | disk work, s | p99 of reads / writes / moving | µs a row |
| --- | --- | --- | --- | --- | --- | --- |
| a third | `--sites 1 --megabytes 3000 --tables 8 --rate 3000` | 11% | about 16 | did not end | none | none |
| a third | `--sites 1 --megabytes 1000 --tables 8 --rate 3000 --warm-up 20 --quiet 8` | 38% | 19.1; 40.5 unbroken | 42; 21 | 1.44 / 1.46 / 1.15 | 56 |
| a third | `--megabytes 400 --rate 2000 --warm-up 20 --quiet 8` | 1% | 16.6; 20.1; 3.4; stopped after 660 s | 18; 46; 77 | none | none |
| whole | `--sites 1 --megabytes 3000 --tables 8 --rate 3000` | 0% | 55.1; 34.6 unbroken | 70; 33 | 1.50 / 1.46 / 1.62 | 59 |
| whole | `--megabytes 500 --rate 2000 --warm-up 20 --quiet 8` | 1% | 26.3; 27.3; 14.1; 15.4; 14.5 unbroken | 19; 24; 25; 32; 51 | 1.69 / 9.05 / 3.10 | 583 |

In the runs that ended, no request failed and no promise was broken. The others' histories were not checked.

**The lower floor lost.** The first run began at 43 MB/s. Four minutes after its last promotion five compactions were still pending, so the benchmark gave up, and its speed is worked out from that time. In four sites the third batch was five times slower than the first. But the host was short of CPU in the first run and not in the fourth, so those two do not show the floor's effect by itself.

**The whole floor misses the limits too.** In one site reads' p99 went from 2.4 to 3.6 ms (an interval of 1.25 to 2.0 times), and writes' from 4.4 to 6.5. That was the first large batch after the start. The moving tables had only 923 reads and 179 writes. The held p99 was 1.25 times that of the quiet times. A row took 59 µs, of which the nodes took 53. That includes compaction, and whatever a longer batch adds to the requests' own cost: the two were not told apart.

**Four sites miss them by more.** Until the last promotion reads' p99 went from 3.5 to 5.9 ms, and writes' from 6.1 to 55, with an interval of 1.4 to 18 times. So a few slots probably hold most of the slow writes. During the disk work the ratios were 1.06 and 1.13, and the held p99 was 1.03 times the quiet one. The speed halved after two batches. A row took 583 µs, of which the nodes took 486: nearly twice the first release's 312, which was counted another way and with twice the data. No cause was looked for. The size was halved so that the run would end in the time there was.

**Not run:** `size`, `small`, `reads`, `rounds`, `backup`, `cold`, and moves at 60% of capacity.
