# Nodes push the changed keys

**Problem.** A round of repair, and a move, settled each changed key by reading it at `EACH_QUORUM` through a mover ([0280](0280-repair-what-changed.md)). That had three faults.
A node cannot tell such a statement from a client's, so its budget ([0400](0400-one-budget-on-each-node.md)) could neither charge nor hold it. Every document went through the mover, and all rows of a statement crossed between sites if one differed.
And the mover needed two paces of its own, steered by clients' latency, which still left `rush` failing and `backlog` marginal ([0281](0281-four-limits-on-time.md)).

**What it is now** is in docs/repair.md (`docs/repair.md` at 8daf97dd). `KeyRepair`, `Pace`, `RepairThrottle` and a move's early settling beside its load are gone, and a round comes every 10 s, not every minute.
The mechanisms are fewer, but the code is not shorter: repair and hints grew by about 280 lines, for the nodes' part.

| option | |
| --- | --- |
| keep the reads, and ask one replica to pay for each beforehand | What full repairs still do. The charge is a guess on one node of eight that work, and the documents still travel |
| put versions in the change logs, and compare logs | No row would be read. It changes the log's format, and P1 would rest on two sites' logs. Not built |
| leave out the keys that the coordinator saw acknowledged | The coordinator is not the node that logs them. Not built |
| **nodes compare versions, and send what differs** | Each node's work is in its own budget. It costs two look-ups in each site for a key |

## Why P1 still holds

A push is one-way, where the read mended both sides. That is enough, since each site answers for its own writes. It reads a quorum here after the write's last replica logged it, and ends only when a quorum of each other site
has shown that very version, or acknowledged the row. Whatever fails, or does not answer, leaves the key pending and the cursor where it was.

The simulator's push does the least that this contract allows. 600 seeds passed on it. Without `compare-sites`, `settle-before-mirroring` or `settle-before-cursor` a seed under 11 broke P1, and without `compare-sites` the short `stranded` lost writes.
Reviewing it found one hole: a push that met a damaged SSTable failed, but did not make the node restart and catch up, as other reads do.

## What went wrong

1. **The first form had never run.** It passed the simulator and every unit test, and the bulk port could not decode its first call.
2. **Answers of over 32 KiB broke the connection.** A replica whose digest differed listed its keys and versions, in a parameter of an echo, and Cassandra wants all parameters in a message's first frame.
   Several long scenarios passed all the same. On separate machines, a cut of 10 minutes had not settled 150 s after healing. Now the question has a fingerprint for each key and at most 800 keys, and the answer is a bit for each.
   That is also simpler. It costs 17 bytes a key between two sites where the read cost 29, and a row is sent needlessly when the other site has a later version. With this and [batched hints](0471-fewer-and-cheaper-hints.md), the long `backlog` went from 34 s to 7.
3. **The site that took the rows paid nothing.** See below.
4. **Acknowledgements between sites came to wait a second**, to share packets. A push waits for them, and a move for the push. Its writes now carry a flag, and are answered at once.

## A cut of 10 minutes

Two sites 80 ms apart, each with three `hot` nodes of 4 cores, 5.8 GB, and 3,000 requests a second. Half way through, one node was killed and its hints deleted. One run, on 765c823.

| | |
| --- | --- |
| "sites agree up to" passed the healing after | 32 s at most, against a target of 180 |
| p99 of reads and writes in one site, in those 30 s | 10.3 and 42.0 ms |
| the same in the next 130 s | 10.7 and 23.0 ms |
| the worst 10 s for writes, in each site | 60 and 49 ms |
| failed requests, and violations | none of 5.4 million, and none |

So writes were 1.8 times slower, within the target of 2 but not in each window. In the other site, which was quieter, the three windows had 18, 27 and 49 ms against about 15 later, and that is probably over 2.
These are periods one after another, which [the rig](../lab/RIG.md#the-count) warns against. A node went from about 1.1 cores to 1.8.

Only the sender had paid, by a guess for each write. With four sites three would send to one at once. There was time to spare, so a replica now charges 150 µs for each row that differs before it answers, and writes are of 32 KiB, not up to 256.
**The cut was not measured again with that**, nor on four sites.

## Left open

- A look-up by hash reads every SSTable that has the shard, even if the row is in the memtable. The replica that answers could stop at a match in its memtable. That would spare six look-ups of eight on four sites; we did not try it.
- A mover has 8,192 keys in flight. With the budget lifted that made 17,000 keys a second on three nodes that were mostly idle.
- The logs are read oldest first, 250,000 keys at a time. Behind an import of 690,000 rows in a cut, a later write arrived 50 s after the repair began, and an earlier one after 10.
- After a kill, all that the commit log replays counts as this site's writes, and is compared once more.
