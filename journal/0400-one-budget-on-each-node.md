# One budget on each node

**The problem.** On separate machines moves made 5.3 and 11.8 MB/s. Movers steered one rate for a whole site by clients' p99, which there drifts by up to 2.6 times with nothing moving.
The rate could not see compaction, reclaiming or hints, which had throttles of their own. In all there were 33 mechanisms with 133 constants, most fitted to the noise of one shared machine.

**The options.**

| | for | against |
| --- | --- | --- |
| keep steering by p99, but measure it in turns | it aims at the limit itself | a ratio needs 20 rounds, or 8 minutes, to be good to 0.1. A batch takes one or two |
| a fixed rate for each site | simple | one rate cannot serve 250 machines of which a few are busy |
| the idle scheduling class alone | no accounting | an idle-class core costs clients 1.45 / 1.60, and the network's share cannot be put in it |
| **each node admits its own work, by CPU** | a steady signal, and one queue for all kinds of work | it cannot see latency, so its curve is fitted to one kind of machine |

Only the last was built: the rig's earlier measurements rule out the others. A thread pays *after* each piece, with its own CPU time, so nothing has to estimate what a row costs.
There is no outer guard by p99. One that reacts within a batch would chase the same noise, and a slower one is an operator with `--node-share`.

Gone with it: `Governor`, `Throttle`, `Convoy`, `Breaks`, `Pace`, `RepairThrottle`, `MoveStartLimiter`, the histograms in heartbeats, `IoThrottle`, `CpuYielder`, `IdlePriorityExecutor`,
`ThrottledFlushWriter`, `PacedFileWriter`, `CommitLogSmoother`, `GradualFileDeleter` and `TimeSlices`. None came back: see [0401](0401-what-a-core-of-background-work-costs.md).

**Wrong guesses.**

- *"Whatever no background thread paid for is requests."* The JIT, the network's tunnels and repair's reads are neither. With no clients at all, nodes reported that requests took 16 to 52% of their cores,
  and one slow machine at 5% held up its whole site: 118 and 144 MB/s, below the old code's 167. Now requests count for at most 0.6 ms a row.
- *"Stolen time is neither busy nor idle."* The busy share then grows with it, which brought the hosts' noise back in. It counts as idle now.
- *"Background work may take the free share to the fourth power."* That was fitted to the rig's table of costs, where a node with 1.2 busy cores could spare one. But requests became cheaper and faster,
  and a ratio to a lower p99 is harder to keep. The share is now `free × 0.035 / (0.035 + requests)`: the pooled p99 rises with the number of requests that are exposed, times the work beside them.
  With 0.05 the rig made 80 and 78 MB/s, and its median site had ratios of 1.2 / 1.28: right at the limit. On noisier hosts it was 1.32 / 1.32.
  So the constant was lowered, and is fitted to these machines.
- *"Only work on rows matters."* A batch of 200 tables began by measuring each on all its replicas, a hundred at once. In a batch's first three seconds reads' p99 then peaked at 36, 44 and 73 ms, against 10.
  Two at a time, five batches showed no such peak. That is a comparison of before and after, but the effect is far above the drift.
- *"The machine's cores are the node's."* Twelve nodes on one machine each took all 32 for their own, and p99 rose a hundredfold in one run of `lab bench move`, though with a short warm-up and a build running beside it. A node now counts in the cores that it was sized for, which was not enough: p99 still rises tenfold there, where the old throttle kept it near 1.25.
  The likely cause is the bound of 0.6 ms a request, which hides how busy the neighbours keep the machine. That, and the first batch after a start, are the case for an outer guard by p99 after all.
  That came after [the last check](0495-the-last-check-again.md), and changes nothing for a node that has its machine to itself. The long `cut`, `long-lag`, `lag`, `backlog`, `rush`, `stranded` and `paused-node` passed on it.

**The hold** is a row in the catalog, which movers read four times a second. The server that takes the call also tells the nodes itself, so a hold works without a mover.
A node counts a hold on its own monotonic clock, from when it first hears of it.
