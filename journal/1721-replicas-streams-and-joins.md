# 1721. Replicas, streams and joins

This entry records why `store.replica` is as it is, and what a check of the code against its design found. The first part was written from the code, after the fact, so it has no figures for the options that lost.

## The decisions

- **One sync has the rows, their log entries and the vector.** A disk that is put back then has a vector that is true of its rows. So nothing has to detect an old disk, which Cassandra's side needed witnesses and pulse files for.
- **Every replica logs what changes it, whoever sent it.** A follower that has read one replica's logs to their end may therefore adopt that replica's whole vector, and any replica can resume from any other.
  The price is that an entry is told of many times. Only a client's write travels with its document, so the repeats cost about 40 bytes and a key each.
- **A stream is pulled, with credit.** Each pull is credit for one page, and the sender's cursor moves on without waiting for an answer. A backlog stays in the log, and a round trip of ten minutes only needs more credit.
- **No timeout suits both a millisecond and ten minutes.** A call to another site is given up only once a later probe has overtaken it.
- **A join needs both neighbours.** A write that the replica has forgotten is on one of them, and nobody can say which. So a rebooted node waits beside a dead one. The site has then lost two of three, and answering would be a guess.
- **An empty replica clones first.** Joining empty is just as right, but logs every row anew, and all followers then hear of each.

## What the check found

| rule | finding |
| --- | --- |
| A folder that was set aside is carried from, and then deleted | It was missing. [1722](1722-the-remains-of-a-damaged-folder.md) |
| A backlog slows those who write most | Batches of 99 escaped. Smaller batches now have a line for each token, and bytes count too. Single writes are still never slowed |
| Logs are trimmed by age once every site has them, and at the cap regardless; a follower beyond them compares in full | As designed |
| A late row in a copy that is not live is carried | As designed. A retired site's write that reached only a mirror survives a cancel: see the story `a-retired-sites-write-is-only-in-a-cancelled-mirror` |
| A shard that a site has lost is copied from another | As designed |
| A site's own catalog stays shut after a join in doubt | As designed, but it also delayed founding. [1720](1720-what-an-idle-node-costs.md) |
| A server whose lease has lapsed replays the invalidation logs | Not built. It marks all its tables stale, which is safe, and costs a read of the catalog for each table that is used again |

Two things grow without bound, slowly. Each join adds a log to its group's vectors for good, and lineages are never pruned.

## What a return costs

`by-hand/a-return-costs-what-was-missed` reboots one of three nodes under writes. It counts all that the three read from files and sockets until the node votes, its own program included. The machine's load was about 300, and the cluster had three cores.

| data | votes after | read by the three | on an empty disk |
| --- | --- | --- | --- |
| 1 GB, at first | 6.4 s | 417 MB | 22 s |
| 1 GB | 7.6 s | 36 MB | 9 s |
| 10 GB | 3.9 s | 528 MB, of which the node itself 236 | 93 s |

Each row is one run. The reads at 10 GB were not traced: compaction after the load is a guess, as the neighbours read as much as the node.

The first run failed. A start reads the write-ahead logs twice, and they still held the end of the load.
Smaller write buffers would have cost every busy replica more compaction. Instead a replica flushes once a burst is over, which is when ten seconds have added no more than a tenth to buffers of 4 MiB or more.
So a node that reboots in the middle of heavy writes still reads its logs, whose size has a bound that does not grow with the data.

In `a-dead-node-in-every-site`, a move of 2,000 documents was purged within 9 s of the case's start, with no comparison in full and no second fill, and a site was retired 18 s later.
