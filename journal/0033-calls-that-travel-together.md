# Calls that travel together

**Problem.** A statement costs about 20 times what a row in it does, and a batch request calls the store once for each key.

| option | a lone call waits | verdict |
| --- | --- | --- |
| a timer, such as 200 µs (not built) | always | Every request pays, to help only under load |
| one statement in flight for each shard (not built) | behind any other call to that shard | Up to twice the latency on exactly the busiest shards |
| **all the calls of one turn of the loop** | for the tasks already queued | Shares more as the server gets busier, and all of a batch request |

A read joins only a statement that is not yet sent. One on its way may have been answered before this read began, and P2 would break.

5,000 calls for 1 KB rows in 16 shards, on 2 sites of 3 nodes, three runs on a very busy machine. CPU is that of all six nodes, their background work included.

| | one at a time, pipelined | 1,000 in a turn |
| --- | --- | --- |
| puts | 14.0, 16.0, 21.3 s of CPU | 0.9, 1.1, 1.4 s |
| gets | 3.9, 4.5, 4.5 s | 0.6, 0.8, 1.3 s |

**Scans.** A shard may be empty or hold a gigabyte, and `LIMIT` applies to each partition of an `IN` on the replicas, so 256 shards with a limit of 1,000
can load 256,000 rows. Each statement is therefore sized by what the storage's last one found, and has a `PER PARTITION LIMIT`.
We wanted Cassandra's read size thresholds as a backstop, but they are set for the whole node, and would fail a sheet that has many erased lines.

| in the same runs, before sheets shared shelves and purges went in smaller bursts | time |
| --- | --- |
| scan 1,000 rows in 65,536 shards | 33 pages; 2.3 s, then 1.2 s |
| purge 65,536 shards | 20 s, and 186 s of CPU: a tombstone costs a whole synced write on each replica |
| write and erase 70,000 lines | 1.3 s |
| read that sheet, past 70,000 tombstones | 100-170 ms, until they are forgotten after 15 minutes |
| load a sheet from which 30,000 lines were erased by range, against a new one | 6-8 ms against 1.4-1.8; a minute later, after a flush, 2.1 against 1.6 |

**Wrong guess.** That rows should be written with `UPDATE`, to save the row marker. By Cassandra's source, a point read stops at the newest file only if the row has one.
