# Streams that space their batches, and what a request still costs

**The problem.** A batch costs its two ends about as much as ten rows: a call, a wake-up, three packets, a notice to a neighbour and two syncs. In four sites at 1,200 requests a second, a request took 1,500 to 1,700 µs and 9 packets, of which about 2 were streams'. [4262](4262-a-request-is-still-flat.md) did not lengthen the batches, because a feed or a get with `atLeast` could not say that it waits.

**The rule.** A stream of a table's group that has kept flowing for some 64 batches sends only at multiples of 300 ms on the wall clock. A few writes cross as soon as before. The spacing ends:

| while | how the sender hears of it |
| --- | --- |
| a barrier passes | Its call for marks, as before |
| the follower waits for a vector, as a move does after each piece | The follower sends one more pull at once, without spacing |
| a feed reads, or a get with `atLeast` has found nothing, for 10 s | The same. A replica tells its neighbours, as another may follow the writer's site. A server tells a group at most every 4 s, by the call with which feeds wait |
| a neighbour is away, or the follower does not vote | Its next pull |
| 512 entries have gathered | It counts them. So a group that is really busy loses nothing |

All of a group's streams use the same moments. Else a third site would often tell of a row before its writer's batch had come, and it would be fetched and cross twice. Both new fields are hints, so earlier releases pass over them.

In the tests' own time, with a write every 20 ms in each of four sites, streams make 1,028 calls in six seconds, in place of 3,060.

**What it costs.** A write that nobody waits for leaves its site up to 200 ms later, so a site that is lost for good can take so much more with it, but fewer than 512 writes more for each group.

**A wrong guess.** The first version ended the spacing only for barriers and clients. But a move waits for a neighbour's vector without any call to the sender, and the move of a table that is written fast then no longer ended in time. `BusyTablesTest` showed that, an hour after the seeds and stories had passed.

## Misses among many tables

On 500 small machines a server sent 3.2 packets to nodes for each request, where 1.3 would do. A client learnt a table's ranges one by one, each by a miss, and had room for 200,000 of the 280,000. One answer now tells up to 16 ranges, and a client keeps 500,000. So a table of four shards costs a client one miss and not four. That is a count from a test: it was not run on many machines again.

## What it gains

adcda592 in turns with itself and only the changes of this entry, 4461 and 4462, without the rehearsal. The generator in C sent five gets to a put, zipfian, over 16,000 documents of 1 KB, and checked only status and length. Four clusters ran side by side on 32 cores, each on its own, after one minute of warming. That is short and crowded, so **these µs are well above the 590 of other runs, and only their ratios count.** The first run of adcda592 passed its time limit and gave nothing. Its others each had two clusters of four sites.

| µs a request, without compilers | adcda592 | the spacing alone | all changes |
| --- | --- | --- | --- |
| four sites at 6,000 a second, on seven cores | 827, 824, 840, 850 | 822, 803, 824 | 818, 823, 752 |
| of that, the servers | 174, 177, 185, 177 | 199, 206, 207 | 198, 201, 190 |
| its gets' p99, ms | 46, 54, 26, 39 | 38, 26, 18 | 31, 24, 16 |
| four sites at 1,500 | 1,982, 1,800, 2,238, 2,291 | 1,900, 1,913, 2,029 | 1,217, 1,384, 1,636 |
| of that, the nodes' loops and writers | 1,298, 1,376, 1,362, 1,317 | 1,081, 1,012, 1,131 | 877, 955, 929 |
| its packets | 8.8, 8.8, 9.0, 8.4 | 8.0, 7.8, 8.0 | 7.8, 7.8, 7.6 |
| one site at 4,000 | 524, 496 | | 466, 509, 495 |
| a first import; a second, with compilers | 222, 211; 186, 184 | | 245, 205, 212; 182, 185, 190 |

So a quiet group's nodes save a fifth to a third, and a tenth of the packets. **At 6,000 a second the gain is 2%, which is noise, and the target of 350 µs is missed.** The servers took more there, probably because fewer requests queued and shared a wake-up. The other changes to CPU do not show by themselves. The totals at 1,500 also vary by hundreds of µs in other threads, which were not looked into.

Three cores, each with a node and a server, beside three other sites' writes, served 3,000 a second each at a p99 of 67, 97 and 134 ms, against 80 and 84. Offered 5,000 they served 3,600 to 4,500, against 3,800 and 4,200: **missed, and no better.** They were pinned while still compiling. Under 1% of those gets found no document, on both sides, presumably because the generator has room for eight servers and filled the tables through twelve. That was not confirmed.

## What was not built

| | why |
| --- | --- |
| A second replica that answers without the document | It already does |
| Fewer roll calls | They bound how long a resumed machine goes unnoticed, and take under 2% of a small machine, by arithmetic |
| A server inside the node's process | The study's 7%, for a second way to deploy, time out and drain |
| A generated codec | The codec is 11% of a node's loop and 7% of a server's, and much of that is cold memory, which generated code would touch too |
| `-XX:GCTimeRatio=49` for imports | Three imports each: the collector took 13 to 19 µs a document after the restart with it, and 4 to 6 before. A newly started heap explains that, but nothing spoke for the flag |

## What still binds

In one site at 6,000 requests a second, 46% of a server's loop is sending, receiving and waiting on sockets. Of a node's loop that is 30%, and 15% is RocksDB's lookups. Its writing threads take 0.6 times as much as the loop, over half of it in `fdatasync`, of which a put needs three. Outside those nothing reaches 4%.
An import costs each replica about 45 µs a row: the loop 18, of which a quarter is lookups and a third tells neighbours of rows that they have; the log and the write buffer 12; flushes and compaction 8; the collector 5. The server takes 42 more. To reach 100 µs for all, an import would have to build files, as a move does.
