# 1820. What a request costs

## The problem

A request in four sites should take 0.45 of 8daf97dd's CPU, and a core should serve 1,200 a second. In a profile of 1f396deb at 3,000 a second, streams took over a third of a node:
each write is told of three times to each replica, and each telling was a lookup in a write buffer, or a snapshot and a scan on another thread.

## The roofline

A get is six messages. A put is twelve, and three syncs. At 12,000 requests a second on 32 idle cores, hardly any of them share a wake-up: a request woke threads 7 times, at about 115 µs each, cold caches included.
A sync alone is over five wake-ups, as an append writes the data, then the inode, and then flushes. One site's saturated server and nodes, where wake-ups are shared, took 97 µs a request at 20,000 a second. So the cost at low load says little about capacity.

## What was built

| change | what it gained |
| --- | --- |
| The log's last entries stay in memory, for senders and for followers. Bare entries ride with other sites' rows | The streams' reading threads went from 23 to 25 µs a request to nothing. With the next two rows, nodes went from 360 to 374 µs to 330 to 333, in the cell |
| The bytes of shards, terms and calls' heads are remembered | Not measured alone. Servers did not gain: 179 to 186 µs before, and 185 to 188 after, with other new features |
| A Bloom filter on the write buffers | Not measured alone |
| Requests for one shard share calls while others are under way | The hot key and the import, below |

| not taken | why |
| --- | --- |
| Huge pages, for the heap or for RocksDB too | Three clusters side by side took 315 µs without, and 309 and 340 with |
| Loops that sleep a millisecond between polls | Not built. It would make every quiet client slower, to save cores that are idle anyway |
| A late sync at the third replica | Not built. By arithmetic it saves a seventh, but a write would wait for the slower of two disks, and moves rely on two of three |

## Figures

One machine of 32 cores ran nothing else. The commits took three turns each, and every answer was checked. CPU leaves out the compilers' threads, except for imports.

| | 8daf97dd | now | target |
| --- | --- | --- | --- |
| µs a request, four sites, 12,000 a second | 1,269, 1,253, 1,217 | 806, 791, 829: 0.64 | 0.45: **missed** |
| the same at 5,000, while the new store flushed and refilled its cache | 1,582, 1,439, 1,423 | 1,248, 1,264, 1,303: 0.88 | |
| µs of the cluster for a document, in the second import of 300,000 | 418, 427, 428 | 190, 213, 201: 0.47 | 100, or 0.16: **missed** |
| other keys' p99 of writes in ms, beside one key at 15,000 a second, in turns of 8 s | 74 to 182 | 5.8 to 11.8, and once 49; median 6.9 | under 2 times |
| the same in the turns between | 4.9 to 142 | 6.3 to 8.6 | |

The imports ran on other cores of the same disk, during the hot key's first turns. Some of those turns began seconds late.
The command takes 86 to 95 µs a document more, a third of it in the compilers. An import's profile is flat: two lookups, the write buffer, the log and the flush, at each of three replicas.

**The cell** was imitated by pinning each of one site's three nodes, with a server, to two cores, while three other sites sent as much. At 7,200 requests a second in each, or 1,200 for each core, none failed in a minute, and the six cores were 62% busy.
In windows of 5 s, p99 was 7 to 21 ms for reads. For writes it was 11 to 22 ms in ten windows of twelve, and 82 to 132 in the other two, probably as all twelve nodes flushed to one disk.
The minute's pooled p99 was not recorded, and no higher rate was tried. 1f396deb served that rate too. Loopback is far cheaper than the rig's network, so this does not show that the rig will.

A node was then killed at 4,320 a second. No request failed in three runs, but reads' p99 in that window went from 5 to 9 ms to 27 to 48, where the target is twice. Its replicas were not rebuilt.

## Servers beside replicas

A client may ask, with any call on a document, on which hosts that range of keys lies. It then prefers the servers there, and a server reads the document from its own host.
A list of all ranges for each table was rejected: a client of 70,000 tables would fetch far more than it uses.

Six nodes, each pinned to one core with a server, took 6,000 requests a second in turns. With hints a request took 606, 584 and 580 µs. In the next turn, without, it took 625, 553 and 552.
So on loopback **nothing was gained**, though the later turn was the warmer. The hint stays because it takes one of a get's two calls off the network, and the document with it, which one machine cannot price. The rig should decide.

## The load

`lab load` had one event loop for each site, which took 110 µs a request at a low rate, a fifth of it in spelling documents. It now has up to four, on plain Netty, took 44 µs a request at 20,000 a second, and sent 30,000 on five shared cores.
A first form used Netty's own pool, and lost requests after a burst of connections had fallen idle. We suspect its recursion over closed connections. With a pool of our own the same sequence lost none.

Still open: a saturated server gives new connections 2 ms in each turn of its loop, however long the turn. In overloaded runs some requests waited over 30 s, probably for that.

## An idle node

An idle node with the catalog had 12 MB alive in a heap of 160, and took 219 to 278 MB. A larger first metaspace changed nothing. It now shrinks its heap and trims the C library's after 15 idle seconds, and takes 175 to 184 MB after two minutes.
Its CPU is unchanged, at 0.031 cores after seven minutes, and the compilers' 0.008: **missed**. It gets about 40 calls a second from some thirty routines, a third of them streams' signs of life, so no single cut would do.
