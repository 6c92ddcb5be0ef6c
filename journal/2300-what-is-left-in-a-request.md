# 2300. What is left in a request

## The problem

A request in four sites took 0.64 of 8daf97dd's CPU, where the target is 0.45, and an import twice its target ([1820](1820-what-a-request-costs.md)).

## The count

At 12,000 requests a second on 32 cores, with five reads to a write:

| for each request | the least that the design needs, if nothing is shared | measured | µs |
| --- | --- | --- | --- |
| a server's loop wakes | 3.5: the request, two answers to reads, and half an answer to a write | 2.0 | 238 |
| the nodes' loops wake | 3: those calls, and the end of half a sync | 2.5 | 310 |
| their writing threads wake | 2.4: half a sync, which waits for its job and 3.7 times for the disk | 2.7 | 195 |

**We expected spare messages and syncs, and found hardly any.** Streams already go in batches, vectors already ride on other syncs, and a turn of a loop makes one write to each socket.
What a profile did show was lookups. They took a sixth of a busy node. Just after a flush, the threads that read files took another 15%, as the busy keys had all left memory at once.

## What was built

| change | what it gained |
| --- | --- |
| A replica remembers the values of up to 2,048 keys that were lately looked up, so a write need not repeat its version's lookup | An import's second lookup went from 8.8% of a node's samples to 2.5% |
| A flush leaves its rows in the block cache, while rows are being read | Not measured alone. A test shows that the rows stay in memory |
| A batch's UTF-8 is checked by words, its short strings need no second parser, and encoding keeps its array | The parsing thread went from 12 µs a document to 5 |
| Huge pages for servers, movers and nodes with a heap of 4 GiB | In one run each, servers took 218 µs with them, and 239 and 238 without, though with shallower inlining. 1820 had seen no gain |

| in turns, on 32 cores | 0.4.0 | these changes | and [shallower inlining](2320-where-a-moves-steps-go.md) |
| --- | --- | --- | --- |
| the nodes' µs a request, in one site at 10,000 a second | 260, 253, 229, 247 | | 228, 220, 224, 228 |
| the servers' | 158, 156, 149, 156 | | 167, 159, 159, 159 |
| the cluster's µs a document, in a first import of 300,000 | 389, 317 | 315 | 260, 233 |
| in a second | 229, 188 | 178 | 179, 175 |
| the reads' p99 in the 5 s after a node's kill, over that in the 5 s before | 6.0, 9.2, 6.4, 8.1 | | 8.1, 1.6, 3.4, 2.1 |
| the compilers' cores in those seconds | 0.8 to 1.0 | | 0.3 |

The newer runs had one more cluster beside them, and the host was busiest in the one that gave 8.1. So a request in one site gained about 4%, and **all three targets are still missed.**
Four sites were run once with each part: 858 µs for 0.4.0 on a busy host, 795 with the remembered values and shallower inlining, and 755 with those values and huge pages for all memory.

| not taken | why |
| --- | --- |
| Filling the log with zeros ahead, so that a sync writes no inode | A small program's sync took 84 µs in place of 136, which would be some 5% of a request. But RocksDB checks a log's length, and a torn end is told from rot by its zeros. Both would have to be proved again |
| Another site's rows waiting for a client's sync; credit for two pages at once | By arithmetic, 1% each |
| `-XX:PerMethodTrapLimit=0` beside shallower inlining | Requests failed in all four runs, and p99 was over 190 ms even before the kill |
| The quick compiler alone | 1,237 µs in four sites |

What remains is the price of a wake-up on a cold core. Only waiting for company would share those, and that makes clients slower. No machine with one core was measured again.
