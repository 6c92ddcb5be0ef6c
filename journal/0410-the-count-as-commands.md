# The count as commands

**The problem.** The rig's first figures came from throw-away scripts, so nobody else could repeat them. `lab bench batch` compared a batch with the quiet minutes around it on one machine, and on separate machines that comparison gives 0.86 to 1.56 with nothing moving.

**The options.**

| | for | against |
| --- | --- | --- |
| one command that drives all machines | the least to type | it needs a remote shell, which is the user's choice |
| the load asks the servers which tables are moving, and keeps histograms by slot | small files | the asking costs clients time, and the slots are fixed before the run |
| **three commands that only write files, and a fourth that counts afterwards** | a run can be counted again in another way | the files must be gathered: about 4 bytes a request |

Only the last was built: `lab load --latencies`, `lab rig cpu`, `lab rig run` and `lab rig report`. `lab bench batch` went. Keeping every latency paid at once: the split by site and by second, below, came from files that were already there.

**The count was checked** on the full rig, at 48b32c5.

| | reads | writes | storage CPU while held |
| --- | --- | --- | --- |
| no move, 6 rounds: must be 0.9 to 1.1 | 1.05 (0.98 to 1.13) | 1.01 (0.93 to 1.15) | 0.97 |
| the budget lifted, 110 MB/s: must fail | 6.6 (1.6 to 16) | 11.5 (2.0 to 24) | 1.01 |

**A wrong guess: that turns cancel all of the hosts' noise.** They keep it from raising the ratio, but it can lower it. A batch at 33 MB/s gave 1.04 / 1.05, at 47 and 78 ms. For 35 s a host had stolen 2.2 of the 4 cores of one site's servers,
and those requests were the whole of the slowest 1%, held or not. The other three sites' own ratios were 1.0 to 1.33. Another batch gave 0.94 / 0.91, from sites at 0.54 to 1.49.
The limit stays on the pooled ratio, as it was defined, but the report now gives each load's ratios beside it. A single batch has five rounds, and its ratio is good only to about 0.3.

**The machine's own count of CPU** was compared with the sum of the scheduler's times for all threads, on a `hot` node under traffic: 1.36 cores against a mean of 1.28 for its ring, and at a later commit 0.86 against 0.78.

**`lab bench move`** had filled 75 GB of disk and died. Its larger plain copy now takes a quarter of the rows, and it works out its need before it starts, refuses if that is not free, and says how many megabytes would fit.
At the default of 2 GB its estimate is still above 60 GB, nearly all of it twelve replicas of the tables and their mirrors. It was run only small: two sites and 120 MB took 1.6 GB, against an estimate of 4.3, and all three copies and the check ran to their end.

**Left as it is.** Against a6d72fd, which has no list of nodes, `rig run` never sees the disk work end, and waits out its 240 s.
