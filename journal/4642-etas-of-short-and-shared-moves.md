# The ETAs of short and of shared moves

**The problem.** [4340](4340-progress-is-measured-not-assumed.md) left two misses of the factor of 1.5.

**A shared table.** A mover that only helps has no fill of its own. So it forgot its speed after each second without a chunk, never asked for its part of the greatest rate, and then posted the usual guess of 75 MB/s. In the simulator the ETA fell to 1.4 s with 76 s left. A helper now measures for as long as it helps, and posts no guess.

**A short move.** The guess of 4340 was that chunks in flight are to blame. That was the lesser part. The verification was guessed at a tenth of the load, and by the log it took 0.1 s after 37. In the last seconds that tenth was most of the ETA.

`by-hand/progress-keeps-step`, 300 MB within 5% of the nodes, on four cores of a crowded machine:

| | the fraction was off by | the ETA, as a share of the truth |
| --- | --- | --- |
| Before, in earlier runs | 0.11 to 0.18 | 0.95 to 2.97 |
| The time is shared out among all chunks in flight ("Count the chunks in flight in a move's speed and ETA") | 0.29 | **0.23 to 2.19** |
| A fiftieth for the verification, and the ETA counts down between two chunks | 0.08 to 0.12 | 1.05 to 1.34, 0.94 to 1.35, 0.98 to 1.39, 0.95 to 1.46, and 0.96 to **1.64** |

The second line came from a trace in which eight chunks on three nodes had ended together. But one node takes them nearly one by one, so the first seemed eight times too fast.

The two changes of the last line were not timed apart. The count down is at most half of what is left, and never raises the fraction. It is off under a greatest rate, where a chunk ends before it is paid for: there it gave 0.59.

**A batch** was a second too long to its end: up to 1.33, 1.62 and 1.74 of the truth, which fails in the last seconds. Its last steps now count 1.5 s for 2.5, and three runs gave 0.86 to 1.41.

**What still binds.** The case passed in two of the three runs on the last build, and the third is the 1.64 above. Its cause was not traced, and the case needs quiet cores, which it did not have. The rest is by reading. Until its first chunk has ended, a move's ETA is a guess, and on busy nodes that can be past a quarter of a short move. If no chunk ends for 10 s, there is no ETA. Under clients, one verification took an eighth of its load's time, so a mover's first move can end later than it says.
