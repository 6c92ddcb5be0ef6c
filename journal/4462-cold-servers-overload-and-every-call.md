# Cold servers, an overload, and the time of every call

All on five cores of a busy machine, with one site of three nodes and one server, unless it says otherwise.

## A new server rehearses

**The problem.** A server that was started and at once given 4,000 requests a second kept them waiting 700 ms for three seconds.

| before its clients came | gets' p99 in the first quarters of a second, ms |
| --- | --- |
| nothing | 823, 936, 978, 1,008 |
| 8 real requests | 706, 674, 703, 777 |
| 400 | 305, 270, 154, 189 |
| 2,000 | 168, 92, 13, 16 |
| 2,000 for a table that does not exist | 378, 406, 388, 349 |

So it is the compiler and not the loading of classes, and the whole path has to run. Real tables will not do: puts would change them, and gets would keep them from being archived. A server now plays gets and puts to a second listener of its own, over the real code down to the quorums, and three replicas in memory.

| three turns, the first 4 s | without | with |
| --- | --- | --- |
| gets' median, ms | 427, 603, 505 | 4, 54, 20 |
| gets' p99, ms | 667, 704, 630 | 113, 272, 213 |
| from its start until it is ready, s | 2.5, 2.8, 2.3 | 4.8, 4.9, 4.4 |

The two seconds hold 3,300 to 3,900 requests here. They are pure gain in a rolling restart, and lengthen the outage of a site whose servers all start at once. Local clusters leave them out.

One stand-in fails a call in 32, so the compiler sees the quorums' paths of failure. It does not see a socket's. **Whether that helps a first failure was not measured:** two kills of a node at 9,000 requests a second, on a server that had not rehearsed, showed nothing above the calm quarters' 21 ms. The node's return did, with up to 72 and 127 ms, while its new JVM shared the five cores. Nodes do not rehearse.

## A threefold overload

A generator in C offered 60,000 requests a second to a server that can answer 22,000. Over 256 or 1,500 connections it answered 19,700 and 22,400. Over 6,000, which is more than it admits and lets wait, it answered 13,500 and 12,900, and refused over 8,000 a second. Nothing else failed.
A refusal costs nearly as much as an answer, as both are mostly HTTP and the kernel. So a full line now refuses only 1,280 requests a second at once. The others join it, and are served or refused within its second. A connection has one request at a time, so that bounds the line.

In turns on a quieter machine, offered 75,000 a second over 6,000 connections, twice in each run:

| | answered a second | refused in 7 s |
| --- | --- | --- |
| adcda592 | 13,200, 14,700; 10,300, 14,800 | 55,000 to 86,000 |
| with the bound | 16,200, 22,900; 15,300, 24,700; 23,900, 25,800 | 6,400 to 7,400 |

Over 1,000 connections, which need no refusal, both answered 17,700 to 25,300. On the busy machine the bound gave 13,500 to 19,600, so mostly nothing. The price is that most refused clients now hear of it after a second, and not at once.

## Every call

Medians of up to 30 calls over HTTP, on one connection.

| call | ms |
| --- | --- |
| get; put; patch; conditional put, of 1 KB | 0.4; 1.4; 7.5; 4.9 |
| the same of 1 MB | 4.7; 17; 45; 44 |
| a patch of a document of 50,000 fields; a get of it afterwards | 85; 32 |
| a batch of 1,000 gets; puts; patches; deletes | 26; 42; 165; 21 |
| a batch of 1,000 absent keys | **26** |
| a batch of 1,000 gets of one key; puts; 200 patches | **137**; 947; 728 |
| a page of 1,000 documents, of a scan; of a prefix; of a feed, with 4.5 MB | 10; 10; 105 |
| the operators' 24 lists and reports, with 20 tables | 0.4 to 16, and tokens 52 |

The two in bold were fixed. A batch widened its rounds only by the bytes that it had read, so absent keys went 16 at a time. And any key that came twice ended a round, which uneven keys often do. They now take 7.8 and 5.8 ms, in one later run, in which 1,000 different gets took 16.
Writes of one key still go one after the other.

| client, ms | get | put, with its reservation | a get of 50,000 fields | 1,000 gets | 1,000 puts |
| --- | --- | --- | --- | --- | --- |
| Java, while still compiling | 0.8 | 2.5 | 6, not parsed | 26 | 59 |
| TypeScript | 0.5 | 2.4 | 40 | 21 | 60 |
| Python | 0.9 | 3.9 | 90 | 48 | 126 |

The Java client's call passes four threads in the JDK's HTTP client, which is most of its CPU. That was left.
Commands took 0.4 to 0.6 s if they started from the archive of classes, and 0.7 to 1.1 s if not. `doc patch`, `doc list`, `--help` and the other short ones now do. `audit`, `top` and the lists then took 0.4 s, `doc patch` 0.6 and `--help` 0.8, in one run each.
