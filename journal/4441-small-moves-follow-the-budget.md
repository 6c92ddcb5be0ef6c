# Small moves follow the budget

**The problem.** A batch of small moves began 50 a second, whatever clients felt. Its steps run on the nodes' loops, where no budget held them back. They did not stop in the rests either, so servers' steering could not see them.

**The choice.** Under clients, a mover starts half a move a second for each percent of the nodes' budget, times the root of their number over three. Its batched calls wait out the rests, and it tells the nodes that it wants more. So the one steering sets both the bytes and the starts. To charge each fill for its move's steps would have done the same, but a table of 256 shards would then pay 256 times. That was argued only.

## Figures

`lab bench small`: one site, three nodes, tables of 100 rows, counted in turns. Each line is one run, and no request failed in those that ended. **Only one of them is within the limit of 1.25, so it counts as missed.**

| | moves a second | p99 of reads | of writes |
| --- | --- | --- | --- |
| Before; four shared cores, 2,000 requests a second | 25 | 3.3 | 3.0 |
| Steered; the same cores, 1,500 requests | 4.2 | 1.14 (0.67 to 1.51) | 1.06 (0.68 to 1.53) |
| The same on the last build, with the machine so crowded that the held p99 was 27 ms and the quiet one over 90 | 4.3 | **2.8** (1.9 to 3.5) | **2.5** (1.8 to 3.2) |
| *Four clusters at once on one quiet machine and disk, 3,000 requests:* | | | |
| A fixed rate | 9.7 | 1.37 (1.24 to 1.53) | 1.40 |
| The same, with the catalog on its own ring | 9.7 | 1.97 | 2.05 |
| Steered, on its own ring | 5.8 | **1.41** (1.19 to 1.73) | **1.46** |
| Steered, on the shared ring | 2.7 | not ended | |

Those four clusters rested at the same moments, and so steered by each other's work too. Alone on 32 cores, the budget was 6 to 17%, which gave 6 moves a second. With the steering by the median it fell to its least, on a shared ring and on separate ones. I had given those three runs too little time, so they have no ratio.

So 5,000 small moves take 14 to 33 minutes on three nodes with busy clients, against a target of 120 s. Without clients, 5,000 empty tables among 70,000 took under 63 s, with the benchmark's quiet times.

## The catalog still shares the loop

A second loop was not built. At ten moves a second, the catalog made 5 of the 27 ms in each second that a node's loop spent in turns of over 250 µs. The disks' writers had 42 ms of long syncs. And the catalog on its own ring, which is the most that a second loop could give, was no better in any run above. It would need two halves of a node that share a note, a roll call, fences and a planned stop, and the simulator cannot check their races.

## What binds

- **CPU and calls are as they were.** At 25 moves a second a move took 51 to 59 ms, and at 10 about 80, as fewer share each call. Roughly, the catalog's scans take 10 ms, its loops 7, the tables' loops 10, the mover 6 to 10, and syncs and fills the rest. 8 ms need fewer than 17 loads and 41 rows for a move.
- **A third read.** Any move makes its nodes count as busy for half a second, so at any rate every get asks three replicas. That is 3,400 calls a second at 3,000 requests, and most of the calls that the benchmark counts for a move. With hardly any clients a move made 62. Whether small moves should set that off was not tried.
- **A fill's lookups counted as requests.** With 20 requests a second, small moves had cut their own budget to 8%. They are now taken off.

## Long waits set the rate on 500 machines

There small moves began at 12 a second, beside idle nodes ([4560](4560-five-hundred-machines-again.md)). The batch's own count of waiting moves fell in leaps, half a minute apart. The simulator gives that rate if a driver's round takes 10 s, as two timeouts at a silent node would make it. The driver looked at small moves only every third round, and took a queue that had run dry for full. That this was the cause there is likely, and not proved.

| in the simulator | before | after | what changed |
| --- | --- | --- | --- |
| 1,000 moves, with rounds of 10 s | 93 s | 42 s | After a long round it looks at all moves, and the queue may grow to 1,024 |
| 150 moves in 8 places, beside a server that is always paused | 200 s | 92 s | A filled move gives up its place |
| From the last fill to the last promotion, in four sites | 3.7 s | 1.8 s | With no fill under way or queued, calls gather for 10 ms and not for 100 |

For the second, I first widened a mover's room while its own handshake waited. That gained nothing, as the paused server was in another site. None of the three has run on many machines.
