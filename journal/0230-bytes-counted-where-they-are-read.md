# Bytes counted where they are read

**Problem.** Every bound on a read's size was a guess from earlier rows, made in one server (journal 0051). A table of 900 documents of 2 bytes
followed, in hash order, by 400 of 1 MB defeats any such guess. On a6d72fd, three nodes with 512 MiB heaps: one scan of it ended a node and the API server
in 2.4 s, and six batches of gets then ended the other two nodes, all three with `OutOfMemoryError`. In an earlier run of the same script all three nodes died
while the table was only being filled. Its logs were not kept, and that was not seen again.

## Options

| option | |
| --- | --- |
| guess better | no sample bounds the next row |
| keys first, then cells | CQL cannot give a cell's size, so it needs a new column, and a second round trip for each read |
| `read_thresholds_enabled` alone | bounds one replica's read of one partition. A scan names up to 256, and 128 threads coordinate at once: 128 GiB at a threshold of 4 MiB. It also counts tombstones, in every keyspace, so it would refuse for good a read of the catalog that passes many erased lines |
| reserve the worst case before each statement | a repair of 256 shards in four sites would reserve 8 GiB, and one shard at a time costs a round trip between sites for each |
| cut a replica's answer short | the coordinator must then tell a short answer from a whole one, and a mistake is a wrong answer. A refusal cannot be one |
| **count what arrives, and refuse** | chosen |

Only the last was built; the others were ruled out from Cassandra's source and by arithmetic.

A `QueryHandler` runs reads of `rows` tables with Cassandra's own threshold switched on for just those commands. The coordinator's own replica is counted row by row
in a subclass of the command, and other replicas' answers in a filter on the messaging service. Nobody waits for room, as a waiting read would keep a thread from
writes and leases. The oldest statement is never refused for the others' sake, so refusals cannot go round in a circle.
The refusal is the one that a stock node gives, so the driver's side has one path: a scan asks for a quarter, and a get goes again alone.

`ScanTurns` and the halving of shared reads are gone. The mover's sweep through CQL no longer collects all the target's rows under a page of the source's markers.

## What it does

The same table, three nodes with **384 MiB** heaps, three servers with 256, on a machine with a load average of 30 to 70: the times show only that there was progress.
No process died, and but for the last row no request failed.

| | 1 shard | 1,024 shards |
| --- | --- | --- |
| one scan, 416 MB | 6.8 s | 9.2 s |
| 24 scans at once | 23 s | 52 s |
| a repair | 27 s | 27 s |
| 6 batches of 336 small gets and 400 large | 13 s | 20 s |
| 900 large gets at once | | 4.8 s |
| 900 gets and then 6 scans, one server stopped for 0.7 s twelve times | | 29 s, one get answered `503` |

In two sites with 384 MiB heaps, during a cut, one took 200 large documents and the other deleted 120 of them. After it a repair took 20 s, both sites' scans agreed,
and a move to 256 shards through CQL took 22 s, with no failed request.

With the handler taken out and Cassandra's two thresholds at 4 MiB, as on a stock ring (768 MiB heaps, the catalog on another ring), scans took 9 and 10 s, six at once 18 s
and a repair 29 s, with no failure. There a scan within the site turns paging on, which makes the node read its shards one by one and stop at the threshold.

## What failed

- **A fixed wait.** Gets of large documents waited at most 5 s in the server. With six batches of 64 MiB on a busy machine, the last batch got `503` for all its large gets
  while the line was moving steadily. Now they wait while others are being answered, and tables take turns.
- **A test that passed before the fix.** 100 MiB in one page does not end a node with a 512 MiB heap, so the first `LargeRowCases` proved nothing. They now hold each page to its size, and on a6d72fd meet one of 104,866,290 bytes.
- Cassandra's message builder throws on a failure response, which has no timeout. The first run answered two scans with `503` for that.

## What stands

- A stock ring bounds each read and not their sum, and a repair there may hold 256 shards' thresholds at once.
- Where one replica has missed a purge, Cassandra reads on past the hidden rows with commands of its own. Other replicas' answers to those are counted on arrival, but the threshold
  does not hold for them, and the coordinator's own are not counted.
- A read holds one row of each file that it merges, counted or not.
- Four keys with one 62-bit hash and 1 MiB each could not be scanned. Finding them takes about 2^47 hashes.
- What the counting costs small reads was not measured.
