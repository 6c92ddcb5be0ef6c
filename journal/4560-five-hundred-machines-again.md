# Five hundred machines again

**The questions, which one machine cannot answer.** Do the costs of a request and of a moved row stay flat from [the cell](4361-where-the-time-goes-after-the-first-changes.md) to four sites of 250 small machines, with 600 servers and 70,000 tables? Why did a row cost double [on 500](2160-a-thousand-machines.md), and do slow machines still collapse? Where does the time of the week's 5,000 moves go there, and how soon do moves end after a cut and after a lag? One machine holds neither 1,500 JVMs under load nor their packets' cost.

**1,000 machines were refused again,** and 500 were the most on offer. So the shape is `five-hundred.shape`, as before: 300 machines of one core with a `hot` node and a server, 132 for `cold`, 70,000 tables with 60 GB, and 5,000 moves of 41 GB. The product was adcda592 with default settings, which is **before this release's later changes** to the pace, the fills, views and streams. It ran once. The scripts were rehearsed on one machine, and the cell was not run again.

## Requests

| requests a second | 25,000 | 37,500 | 50,000 | 75,000 |
| --- | --- | --- | --- | --- |
| p99 in ms, in the traffic's first three minutes | 456 | 606 | 868 | 3,520, and 1,960 failed |
| Half an hour later | 99 to 132 | 154 | 219 | not run |
| On d3c7bd26 | | 147 | 227 | 655 |

So capacity has not grown, and the batch ran at 25,000, which is half of it. The earlier run's had 37,500. At 25,000 the median `hot` machine was 57% busy or stolen from, and one in thirty over 93%.
One machine at 190 requests a second made 11,000 context switches and 123 syncs a second, and half of its lookups went to a file's thread and back. After four minutes 17% of its requests still loaded a view. Importing the 60 GB took ten minutes.

## Where the batch's time goes

Held time is left out, but for the first line. The shares are of 72 of the 432 nodes, until 90% of them had their files.

| | 500 machines |
| --- | --- |
| **Until the last purge** | **546 s** with the holds, and 391 without. It was 1,465 |
| **The hardware's limit** | 26 s |
| *Seconds until half, 90% and the last:* | |
| machines have their files | 209, 317, 321 |
| moves are filled and verified, in each site | 213, 320, 377 |
| are mirroring | 231, 332, 378 |
| are promoted | 238, 340, 384 |
| are purged | 244, 341, 388 |
| *The cores* serve clients; compute for moves; send for them; wait for their host; **are idle** | 36%; 18%; 8%; 11%; **27%** |
| The disk is busy; and without moves | 7%; 4% |
| *A node's* work waits for its budget; goes on below it; **there is none** | 12%; 47%; **41%** |
| The last machines | `cold` ones, which had no work for 260 s, as small moves were still to start |
| p99 of reads and of writes, held | 155 and 236 ms |
| The same while running | 439 and 798 ms: **2.8 and 3.4 times.** By site, 2.2 to 3.3 and 2.8 to 4.2 |
| Failed requests | 946 of 13.6 million, all in one site within 52 s |

The limit is a site's CPU, at 30 µs a row as in [4360](4360-where-the-time-of-a-batch-goes.md), on the 62 cores that clients and hosts leave, and 6 s for the last move's steps. The failures began while I profiled a machine of that site whose core was already full, so that is their likely cause. It is not proved.

1. **The bytes are quick, and the starts are slow.** Seven tenths of the bytes were copied in the first 96 s, at over 300 MB/s. The other 290 s went to starting 3,300 small moves, at 11 or 12 a second. A mover's loop was 55% busy.
2. **The steering went the wrong way.** The median node's factor rose from 1.1 to 2.2 within a minute, and stayed there, while clients' median went from 10 to 50 ms. A rest of 140 ms is shorter than these machines' calm p99, and their queues take one or two seconds to drain. So rests looked as bad as work, and no difference reads as room for more.
3. **Slow machines no longer collapse.** No disk was declared failed. A few machines were full from clients alone, showed as `down`, and copied missed fills from their neighbours. Beside one of them, the time up to which the sites agree stood still for over five minutes.

## Costs are not flat

| | the cell (4361) | 500 machines | on d3c7bd26 |
| --- | --- | --- | --- |
| All machines' CPU for a moved row | 567 µs | 1,100 to 1,400 µs, by which quiet time is taken off | 2,700, and 1,300 on its cell |
| An empty table's move, to its promotion | not timed | 5.5 to 7.1 s | 8 to 15 |

A row costs half of what it did, and still twice the cell's. Of the 1,400 µs, the nodes' workers take only 150. Their loops take 234, compaction 80, the writers 71, and all compilers 117. The kernel and the tunnels outside the processes take about 480, and the movers and the catalog 100.
Three causes of the doubling are likely, and none was measured apart. This was every JVM's first batch, where the cell had two to warm up. Every byte leaves its machine, and nearly every piece needs a new connection. And a node's calls are shared among fewer moves. The cell's figure is also known to be too low.

## Faults

| | result | target |
| --- | --- | --- |
| 2,000 moves of 14 GB, with 3 machines dead, 10 rebooting, 3 servers always paused, and a site cut off for 3 minutes | Promoted 236 s after the healing, and purged after 246. 141 of 12.2 million requests failed | 120 s: **missed** |
| 600 moves of 1.2 GB, with round trips of 10 to 20 s between all sites for 90 s | Purged 102 s after the lag's end. None of 5.4 million requests failed | 120 s, for a lag of 30 s |

The cut came 38 s after the batch began, so that site still had its copy to do. And with a server always paused, nearly every handshake waited out a lease. The network here could not lag by 30 s. Rebooted machines were ready after 8 to 72 s. **None of the 49.6 million answers that were checked broke a promise.**

I had expected slow machines to set the time, as they do on the rig. The starts did.
