# Sweeps of new seeds

**Problem.** 10,000 new seeds should pass, and about 1 in 500 failed (1963). **That target is not shown:** 5772 new seeds ended, on ten commits, in what time other work left of the cores. Those still running when a sweep was stopped are not counted, and they tend to be the long ones.

| commit | seeds | failed | causes |
| --- | --- | --- | --- |
| 321ddb68 | 895 | 1 | A new site's mover had cached a group without holders there. With nobody to call, no failure made it read again, and a purge never ended |
| 2d590c5f | 565 | 0 | |
| e6e88e6a | 283 | 7 | Six in the new collecting moves. In one the simulated operator took a site that was only expected for added |
| 68e203b5 | 238 | 4 | Three erasures waited for a feed, and one did not wait for a joining site |
| 72939117 | 44 | 1 | The joining site again |
| 67a24acd | 762 | 0 | 197 were picked for adding a site |
| b1bc6793 | 584 | 0 | |
| cf28101b | 1,371 | 2 | A collection waited for ever for a retired site that still answered. Feeds failed on a group that had never voted. 80 seeds were picked as above |
| b03d8100 | 632 | 0 | |
| 0496080e | 398 | 0 | CI's 300 and its wide run passed too |

The three faults of 321ddb68 and cf28101b each have a story that fails without the fix. The first took four tries to tell, as most of a mover's routines read the group again by chance.

A wide run of 60 nodes also failed. In so small a site any reboot beside a dead node is over 2%, and that cleared the dead one's time. It now only pauses it. A mover's crash still clears it.

## Speed

A seed takes 3.6 s of its thread on average, 2.1 s at the median and up to 95 s, and the compiler and the collector add about a quarter. Nothing made that much cheaper. The profile is flat: coding takes 22%, and merging the catalog's pages 9%.
The same 66 seeds took 198 s of their thread on Java 17 as it comes, and 211 s on Java 25 with the parallel collector, huge pages, compact headers and no stack traces, though in the idle class. Their counts of events were equal.
