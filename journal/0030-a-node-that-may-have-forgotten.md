# A node that may have forgotten

**Problem.** Stock Cassandra answers at once from an old or empty disk. A write that two replicas acknowledged is then on one, and the
other two make a quorum that has never heard of it. `RestartCases` shows it: with the gate taken out, a read returned "no such row"
for an acknowledged write, and two of its three cases failed.

**How to keep the node out of read quorums.**

| option | for | against |
| --- | --- | --- |
| Stay out of the ring (`join_ring=false`), repair, join (not built) | stock | Peers count the node as dead, and a repair needs live peers: three such nodes wait for each other for ever |
| Replace the node (not built) | stock | Streams each range from *one* replica, which may be the stale one |
| **Join, take writes, serve repairs, and drop reads** | any number of nodes can be behind together | Coordinators must learn to pass it over (0031) |

Reads are dropped, not refused. By Cassandra's source, one refusal among two replicas fails the read, whereas silence makes it ask the third.

**Whom to pull from.** Every neighbour that shares data, since the other copy may be on any. Only a node that *knows* that it is
damaged, beside a neighbour that is behind as well, also waits for the other sites. If every doubtful node did, a site that lost
power while cut off would stay down until the cut healed.

We pull with Cassandra's full repair, which compares whole partitions: under traffic most of a busy table's shards differ and are streamed
again. Streaming everything from both peers (not built) would skip the comparison but need three times the disk.

**Must every restart pay for that?** A full repair reads the whole disk, and needs every neighbour up, so with one node dead a mere
`kill -9` of a second would stop the site until the first was back.

| proof of an intact disk | verdict |
| --- | --- |
| a mark written at a clean shutdown | Says nothing after a crash, the common case |
| peers remember the last position that the node acknowledged | The peer that heard the last one may be the dead one |
| a counter on the disk, raised at each start | A copy taken from the running node has the same counter |
| **a beat every 10 ms, on the disk and in a witness off it, and no file changed after the last beat** | Catches a copy taken moments before, a restore in place, and one deleted file. Void after a reboot |

| start, under 300 requests/s in its site, on a busy machine, 8 MB of data | until it takes clients | failed requests |
| --- | --- | --- |
| intact after `kill -9` | 7.1 s, all of it Cassandra's start and gossip | 0 |
| emptied | 8.7 s, of which 3.4 s catching up | 0 |

Not measured: a node with many gigabytes. A reboot always costs a full repair; a mark at a clean shutdown, witnessed by the neighbours, would save that for planned ones.

**Wrong guesses.**

- That the beat alone was enough. `rsync` goes by size and time, and can restore an old commit log while it skips the beat's file. Hence the change times.
- That 50 ms of slack suits all files. A starved machine can hold the beat up while writes go on, and three false alarms in a cut-off site would keep it down. Plain writes now get 2 s. Found by thought, not by a failure.
- The first version waited for every node of the site. In a site of 200 nodes, one is always down.
