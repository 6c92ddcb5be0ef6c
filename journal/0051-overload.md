# Overload: what has to be bounded

## How many requests to let in

**Problem.** A ring that is behind times requests out after doing their work, and may carry the lease's heartbeats too. But concurrent writes share
statements, so a longer queue is also a cheaper one.

2,500 connections put 1 KB documents for 15 s through one server, never backing off. Three nodes, on a busy machine, so only large differences count.
"Slow" has all three on one core.

| room for calls on documents | fast ring: puts done | slow ring: puts done, mean time |
| --- | --- | --- |
| always 2,048 | 98,000, 40,700, 45,700 | 7,800, 4.8 s |
| shrinks toward 256 while most take over 0.5 s (commit 74ee825) | 28,100, 22,300 | 5,000, 1.6 s |
| the same, over 1.5 s | 47,200 | 7,400, 2.3 s |

No run had a 5xx or lost a lease. **Chosen:** 1.5 s. It does as much as the fixed room, and keeps well clear of the 5 s timeout.

**Wrong guess:** that shedding early is free. At 0.5 s the server did half the work or less, as its batches shrank and its one thread was busy saying 429.

## The bytes that nobody counted

Bodies and unsent answers had budgets from the start, and the server never ran out of memory. **The storage nodes did.** 600 gets of 1 MiB documents
at once, through one server, ended all three nodes of a site (768 MiB heaps) within three seconds. Cassandra bounds the bytes that it is sent, not those
that it is asked for. With that mended, 64 scans of the same table did it again.

| option | |
| --- | --- |
| fewer requests in flight | 8 would be safe, and useless for 1 KB documents |
| Cassandra's thresholds on a read's size | they bound one read, and each of these is legal |
| learn each storage's row size, and budget by it | chosen: `ReadRoom` for point reads, `ScanTurns` for scans. Small rows never wait |

A room of 16 MiB held with 768 MiB heaps and not with 384. With 8 MiB and 512 MiB heaps every node lived through 300 puts, 600 gets, 12 batches of
15 MiB, 8 batches asking for 100 MiB each, 64 scans and 32 clients that read nothing. 147 of the gets got a 503 after waiting 5 s, and the server peaked at 456 MB resident.

**What stands.** The room is one server's, so enough servers together can still do it to a small node. So can a burst on the few large documents of a table whose others are small.
