# A thousand machines

## The question

Do the costs of a request, a handshake and a move stay flat from the cell to four sites of 250 machines, with 600 servers and real delays?
One machine cannot hold 1,500 JVMs under load. Its loopback also makes packets nearly free, and its nodes share one disk, which is what [limits moves there](1801-what-still-keeps-moves-noticed.md).

The large run is made once. `cell.shape` goes first, on 44 machines of the same kinds. It rehearses every script, and gives the figures to compare with.

A second question is the rig's: with a disk for each node, do moves stay unnoticed, and what then limits their speed? Two of its sites, on 28 machines, are enough to find the limit.

**1,000 machines were refused:** no more than 500 were on offer. `five-hundred.shape` halves the machines, and keeps all 70,000 tables and the 5,000 moves of 40 GB.
Those two sites are run once more at the end: do the new default budget, and compaction at the usual priority, stay within the rig's limits?

## The cell

The first rehearsal, on 321ddb68, began its traffic before the sites agreed. That was our mistake, and the checker called 21 late documents lost. We then read six of those tables in every site, and each was whole. There is now a step `settle`.

| what it showed | what became of it |
| --- | --- |
| A hold threw away each compaction, so under the rig's turns a large one never ended. 600 MB took over 7 minutes | [Mended](2000-moves-are-paced-by-the-site.md). The second rehearsal moved 850 MB in 176 s, at a lower rate of requests |
| Behind another site's backlog, clients' median was 100 to 800 ms | [A third better](2020-a-saturated-server.md). The fault of priority, below, may be the rest |
| A node that rebooted amid fills was not ready after 67 s | A join's copy waited behind a move's. That is mended, but reboots amid moves still miss their 10 s |
| These cores serve 250 requests a second under 100 ms, where one machine's served 1,200 | The profile is flat. The tunnel takes a quarter of a core, and the hosts steal up to a fifth |

So the large run's target for requests was out of reach before it began.

## The 500

[thousand.json](../docs/results/thousand.json) has the figures. `init` took 15 s, and 70,000 tables two minutes. The costs of a request and of a handshake stayed near the cell's. That of a move did not, and we do not know why even an empty one waits 5 to 12 s before it is created.

The batch ran at 37,500 requests a second, which is the cell's rate for each machine. It was held in turns for 889 s. We then ended the driver, whose time limit would have cancelled it, and the rest ran unbroken.

**A few slow machines collapsed.** In eu-west, two sets of neighbours were full. Their loops lagged by up to 20 s, healthy disks were declared failed as a write took 30 s, and that site failed 181,959 requests in 18 minutes. The 20 tables that lie in every group stood still. No answer was wrong.

- The first guess came from a profile: polls for deadlines and sizes went through 5,600 shards of each replica. That was true, and is [mended](2161-routine-calls-and-thousands-of-shards.md). But on a second such node it was only a fifth of the time, and it did not explain a write of 30 s.
- On the first node each compaction thread had run for 6 or 7 s, and **waited 2,000 s for the core**. They had the lowest priority, and writes and ingests wait for what a compaction holds. Compaction is paced anyway, so it now keeps the usual priority.

We raised that priority by hand, first in eu-west and then on all nodes of both rings. The last moves then ended within about three minutes, and the faults that followed gave only five 503s. But the failures had stopped a little before the change, so **the run does not prove the cure.** Neither fix has run on many small machines.

**The faults** met two batches of 1,000 moves, and not the whole 5,000 again, for lack of time. Three machines were killed, and two more were lost unasked. Ten rebooted twice, three servers were always paused, and ap-south was cut off for 3 minutes.
534 of 20 million requests failed, nearly all on the connections of killed servers. Rebooted machines were ready after 5 to 86 s, their servers' start included.

Not done: load does not leave a slow machine by itself, one slow node fills the batch's window with its moves, and `status` shows a node that is only slow as down.

## Two sites of the rig

The whole rig was not run, as the targets on one machine are not met.

| budget | MB/s | p99 of reads / writes, over that in holds |
| --- | --- | --- |
| 10 to 13% of a node, as in 0.3.0. Part of one batch, in new JVMs | 33 to 40 | not counted |
| Lifted, with the old number of chunks in flight. Two batches, on the same machines | 101, 88 | 1.12 / 1.15 |
| The new default, about a third of a node, with more chunks and compaction at the usual priority. Six batches, on other machines | 108, 96, 98, 46, 117, 93 | **1.37 / 1.38** |

The second line is why the default was raised. We first read its speeds as 138 and 115, by taking off the held time twice.
The third line breaks the limit. One site had 1.03 / 1.04, while its hosts stole 1.9 cores in all. The other had 1.44 / 1.45, and 3.3 stolen. The budget counts stolen time as idle, so that is the first thing to try. Compaction's priority may be part of it, and was not measured alone.
