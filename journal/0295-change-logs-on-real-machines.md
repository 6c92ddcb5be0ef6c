# The change logs on real machines

**Problem.** Moves and repair had been rebuilt on change logs (journals 0200, 0270 and 0280), and had run only in the simulator and on one busy machine. We measured each of their targets on separate ones.

**Conditions.** 56 virtual machines for 40 minutes, set up with `decant deploy render`, in four sites 70 to 200 ms apart. A site had 6 `hot` and 3 `cold` nodes of 4 cores, 3 of 2 for the catalog, one machine for 2 servers
and 2 movers, and one for load. 200 tables held 5.8 GB, and took 12,000 requests a second. The code was commit 21cc527. "Fixed" is that with the two changes below in the movers.
"Lifted" movers were built with the least rate at 64 GiB/s. The machines' network runs through tunnels on their own cores, and the hosts stole 1 to 8 cores from the `hot` ring. **Each figure is one run.**

## Every move

"On two storages" is from the last site's confirmation of `created` to its confirmation of `promoted`. Each large table took about 2,000 requests a second and went to `cold`. Then 1% of its rows were rewritten at once, and the move was rolled back.

| table | movers | move | on two storages | rollback | over the move | bytes between sites, of a plain copy's |
| --- | --- | --- | --- | --- | --- | --- |
| 1 GB, 16 to 256 shards | lifted | 24.0 s | 2.7 s | **25.1 s** | **1.05** | 1.2% |
| the same | lifted, fixed | 26.8 s | 1.7 s | 4.9 s | 0.18 | **6.2%** |
| 10.3 GB, 256 shards | lifted, fixed | 137 s | 7.6 s | **35.2 s** | **0.26** | **8.0%** |
| 20 of 1 MB, one by one | as shipped | median 1.6 s, p95 1.8 | | | | |
| 20 of 6 MB | as shipped | median 3.0 s, **p95 5.9**, longest 10.0 | | | | |

The bytes are all that the two rings sent beyond 7.3 MB/s, which was the clients' share in a quiet spell. So they include repair and hints, and **the two misses are upper bounds**: in the first, hints were
going to two nodes that had just restarted, and in the second the table's import was still being repaired. On `cold` alone they were 0.6% and 2.0%. But we cannot rule out that the fix made moves dearer:
a fuller statement more often holds a key that is in flight, and then all its rows cross. The second move also began as its movers started, so its 26.8 s flatter the rollback. Over the first move's time that is 0.20.

## Three faults

**1. A rollback took as long as the move.** It had no full pass: nearly all of its time it said that it waited for recent writes to reach the other sites. Changed keys were carried excerpt by excerpt and node by node.
With 256 shards, each excerpt made up to 256 statements of a few keys, 16 at a time, and each took a round trip or three. At that speed a round of catching up hardly ever took under its 2 s, so more followed. One site took 23 s, and another 10.

| option | |
| --- | --- |
| more statements at once | Helps by its factor, but costs the nodes as much as before |
| settle and sweep side by side | Saves about a second. During a cut each retry would sweep again |
| **gather the keys of all logs, and carry them in order of their hashes** | 353 statements became at most 74 in `RollbackTest`. It needs no more memory, as the keys were already remembered |

We took the last, with the first (128 at once, which was already the mover's limit). A round is now short under 5 s, and a short verification is followed by none.

The 10 GB rollback still misses. The three `cold` nodes of a site were its limit: they had just taken 10 GB, the 104,000 rewrites alone took 23 s, and that table's p99 was up to 3.7 s meanwhile. We guessed that all four sites
wrote the same rows back. They did not: one wrote 108,000, and the others 10,000 together.

**2. A backlog was repaired 2.4 times over.** After an import of 6.0 million rows the movers settled 14.2 million keys, and "sites agree up to" was up to 359 s old. A write is in three logs, and a round ends at 250,000 keys.
Every log gave as many entries to a round, though nodes log at different rates, so they drifted apart until each key came in three rounds. Now a log whose last excerpt was mostly known catches up before the others go on.
Remembering settled keys instead would need a bound, and a proof that the read came after the entry.

In `NodeLogCursorTest` 1.56 settles a key became 1.11. In an import of 10.4 million rows three sites settled 1.1 for each, and the fourth at most 1.2. That import outran replication and left up to 650 MB of hints on a node, which then drained at
only about 0.3 MB/s. The repair gave way to it, so the agreement was up to **747 s** old, and caught up 5 minutes after the import's end. One site's repair stood still for 20 to 25 s between its rounds. We did not find out why, and it may be the
price of reading fewer logs at once.

**3. Idle tables made the idle cluster dearer.** This is `./decant lab bench repair --sites 2 --nodes 1 --servers 1 --movers 1`, on machines of 8 cores whose disks held no more than 6 GB a site. Each cell is the storage CPU in a window of 96 s, with the median in bold.

| machine | idle | with 100,000 changed keys | over the first | with none | bytes between sites |
| --- | --- | --- | --- | --- | --- |
| A | 600 MB | 37.7, 40.9, **40.1** s | | 29.2 s | 2.90 MB |
| A | 6,000 MB | 47.5, **37.0**, 34.9 | 0.92 | 27.0 | 2.90 |
| B | 600 MB | 34.5, 31.8, **34.0** | | 23.8 | 2.90 |
| B | and 70,000 tables | 56.4, 52.4, **54.9** | **1.61** | 46.6 | 3.04 |
| B, scanning 4 tables at once | 600 MB | 37.6, 29.3, **30.0** | | 22.0 | 2.94 |
| the same | and 70,000 tables | 55.9, 50.0, and 81.6 under a profiler | **1.7 or more** | not run to its end | 3.04 to 12.3 |

The round itself was no dearer: 8.3 s over an unchanged window, against 10.2. The rest was there without it, about 0.12 cores a node, 2 to 11 minutes after the tables were created.
We blamed the scan of the catalog, which reads 50 tables a second, each in a statement of its own. Reading 4 at once gained nothing that we could see, and was taken out again. **The cause is open.**
A node then used 12 to 31% of a core, with a peak every few seconds, and 7% with its mover stopped. So it is something that movers poll: perhaps over the tombstones that 70,000 creations leave.

## The repair under traffic

"Sites agree up to" was never more than 102 s old in 200 s without moves. Rounds settled 1,530 keys a second in 242 statements.

To price them, all movers were stopped for 2 s in every 4, for two minutes. While they ran, at 2,122 keys a second, `hot` used 2.0 ± 0.4 cores more. That makes 1.4 to 1.5 of its 46.2 cores at the usual rate, or **3.2%**. A regression on the
undisturbed rounds gave 2.5 to 3.0%, and 3.8 to 4.3% over their first minute. Neither counts what writing the logs costs the nodes.

Three nodes were restarted under traffic, one by `kill -9`. No log had a gap, no full pass began, and the agreement stayed within 103 s. One took 62 s to stop, with "Messaging service timed out shutting down". Its peer had been killed 20 s earlier.

## Beside commit a6d72fd

On other machines, so this is weak evidence. A `hot` node used 1.9 cores, as it did then. A batch of all 200 tables, at the shipped rates, copied 8.2 MB/s in the 58 s that we had left, against 5.3 and 11.8 promoted then.
**No table was promoted in that time**, though 106 had begun. That needs a longer run.

## Requests

Each site's clients were checked by themselves, and a sample of their writes was read back in every site. There was no violation in 14.1 million requests. 37,412 failed, all in one load process within 30 s, for want of connections.
We had started it beside the last one's checker, on a machine of 3 cores that was then full. Its site's servers were not.

## A fault of the simulator

Taking the scan's change out again failed `theRepairAfterACutBeginsWithNoBurst`, with 430 keys in a second. We first blamed a round's unpaced probe, wrongly. The simulated read repair wrote to every replica that it had asked, so
the repairing site logged all 6,000 keys anew, and settled them again at twice the pace. Whether the test's last second met that round was luck. Cassandra writes only to the replicas that lack a row, and now the simulator does too.
