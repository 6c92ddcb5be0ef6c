# Where the time of a batch goes

**The question, which one machine cannot answer.** On one machine all sites share the cores and one disk, and a byte crosses no network. On the rig, with four sites and 56 machines: how far is a batch from the hardware's limit, do the machines compute, send or wait meanwhile, and why are the last ones last? The answer decides whether to make rows cheaper, to spread the work, or to change how steps are coordinated.

## The run

The product was c3ad84e4, with default settings. The size is the main job's full one, [the rig](../lab/RIG.md): four sites, 56 machines, 196 cores, 12,000 requests a second, and 5.9 GB in 200 tables. It is not the customer's size, which has 80 times the machines. After two batches to warm up, three were counted: out and back in turns, and out unbroken. A whole count has six. `decant lab rig time` made the figures from each machine's counts of each second. Held time is left out.

| | out, in turns | back, in turns | out, unbroken |
| --- | --- | --- | --- |
| **Until the last promotion** | **171 s** (35 MB/s) | **235 s** (25 MB/s) | **149 s** (40 MB/s) |
| **The hardware's limit** | 9 s | 15 s | 9 s |
| *Seconds until half, 90% and the last:* | | | |
| machines have their files | 68, 124, 155 | 64, 82, 109 | 65, 87, 97 |
| moves are filled and verified, in each site | 104, 137, 159 | 99, 130, 223 | 104, 119, 126 |
| are mirroring | 118, 160, 167 | 122, 163, 227 | 118, 127, 133 |
| are promoted | 125, 170, 171 | 133, 170, 235 | 132, 141, 149 |
| are purged | 132, 173, 174 | 137, 175, 236 | 144, 150, 151 |
| machines have compacted | 180, 193, 204 | 240, 247, 250 | 154, 160, 170 |
| *The cores, until 90% of the machines have their files:* | | | |
| serve clients | 13% | 15% | 13% |
| compute for moves | 10% | 12% | 9% |
| send for moves, in the kernel and the tunnels | 3% | 3% | 2% |
| wait for their host | 14% | 14% | 14% |
| **are idle** | **60%** | **56%** | **62%** |
| The disk is busy; and without moves | 18%; 11% | 22%; 14% | 18%; 12% |
| *A node's seconds, until then:* | | | |
| work waits for its budget | 34% | 40% | 30% |
| it works below its budget, for want of pieces | 52% | 50% | 49% |
| it has no work at all | 14% | 10% | 21% |
| *The last machine, and the median one:* | | | |
| cores that the host took | 43%, 11% | 55%, 16% | 9%, 3% |
| budget, as a share of its cores | 11%, 19% | 16%, 17% | 22%, 27% |
| seconds in which work waited for it | 148, 41 | 139, 106 | 58, 13 |
| MB ingested | 1,089, 1,152 | 1,805, 2,301 | 1,155, 1,155 |
| CPU a row, of all machines in four sites | 686 µs | 755 µs | 527 µs |

| requests, median and p99 in ms | us-east | us-west | ap-south | eu-west |
| --- | --- | --- | --- | --- |
| reads while held | 9.5, 60 | 7.1, 46 | 17, 326 | 1,980, 6,330 |
| reads while moves run | 12, 70 | 8.2, 51 | 20, 325 | 1,820, 5,920 |
| writes while held | 16, 82 | 12, 63 | 25, 342 | 2,910, 7,560 |
| writes while moves run | 20, 96 | 14, 69 | 29, 348 | 2,740, 7,230 |

**The run does not count as the main job's number.** The host of eu-west's one machine for servers took over half of its cores, so that site was overloaded, also without moves, and refused or shed 276,586 of its 4.4 million requests. The other sites failed none. No answer of the 17.5 million broke a promise. I deleted the logs of single requests before they were safely copied, so the latencies are from each second's histograms, and moving tables have no figure.

**How the limit is counted.** After the run, all 36 machines at once wrote and synced 1 GB, and then sent it to a neighbour. The median one wrote 1,600 MB/s, and sent 190 MB/s (38 to 393) for 6.8 ns a byte at both ends together. The busiest machine must receive 1.15 GB on the way out and 2.3 GB on the way back, which takes 6 and 12 s. I add 3 s for the steps of the last move, which is the least that the last ones took here. The disk needs under 2 s. The CPU needs 5 s: a site sends 10 GB for 68 core-seconds, builds and checks 6 million rows for 60 at the 10 µs that a profile gives as their floor, and has 26 cores that neither clients nor hosts take. If a node may give moves only one core, so that clients do not notice, the limit is 17 and 24 s.

## What it says

A batch takes 16 to 19 times the limit, and **the machines mostly wait.** So coordination comes first, and cheaper rows second.

1. **Too few pieces are under way.** For half of the time a node works far below its budget, with nothing queued. A group's three replicas take each piece in step, so all go at the slowest one's pace, and every table lies in every group. One slow machine of 36 thus sets the time of all four sites.
2. **The last machines are slower ones, with the same work.** Their hosts take up to half of their cores. The budget counts that, and moves' own work that nobody was charged for, as clients' load, so it shrinks just where the work queues.
3. **A slow replica is taken for one that missed the fill.** In the warm-up, two nodes that had ingested every file copied 180 shards again from their neighbours, with half a core that no budget paced. Verifying took as long as filling.
4. **Only a third of the CPU is the copy.** Of a row's 400 to 450 µs in the nodes' threads in the batches in turns, the workers take 135, the loops 100, compaction 50 to 70, and the writers 40.
5. **Steps take 20 to 35 s for the median move,** from its fill to its promotion. The status mostly named a server that had yet to answer a handshake, in the overloaded site.

I had expected the budget to bind everywhere, as it does on one machine. It bound for a third of the time.
