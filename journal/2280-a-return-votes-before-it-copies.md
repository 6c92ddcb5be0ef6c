# 2280. A return votes before it copies, and a predecessor stands in

Two weak spots of the join were known. It [copied every fill that had ended while its node was away](2101-what-slowed-a-return.md) before it voted, which took up to 86 s on real machines.
And a neighbour that died while a successor was joining [cost the group its quorum](2140-the-last-check.md) until it returned.

## Fills that can wait

| option | why, or why not |
| --- | --- |
| Store the lineage that a shard is owed, and hide the shard until it has that | It needs a new field on disk. A voter might then have forgotten something, and every join, purge and search for a lost shard would have to know |
| Vote, and copy everything later | The fill may have been on this disk and one other. The next lost disk loses it |
| **Leave for later only what both neighbours have, if both vote** | Built. That is the state of a replica that was too slow for a fill, which every part handles already |

A fill that ends while one replica is away needs both others, so nearly all can wait. Such a shard is unfilled on disk, and says "not here" also after a kill.
One that is filled with a lesser lineage goes on serving, as each of its quorums has a neighbour. What only one neighbour has is copied first, unless the other ends that fill sooner.

Reading the change again found that a damaged folder is searched for the shards that its replica knows once it votes. So a join records those that it leaves for later.

**`/readyz` still waits for the copies.** Whoever restarts nodes in turn takes it to mean that the next may go, and those shards would then have no quorum.
A planned stop waits for the same, then gives its neighbours what has been filled since, and looks again if that took over a second. `ReturnsTest` plays it.

`by-hand/a-reboot-amid-fills` ran with the whole cluster and its client on two cores, which other builds used too. Each cell lists its runs.

| the case | 53ef2a98: votes and is ready after | now: votes after | and is ready after |
| --- | --- | --- | --- |
| as it is | 20.8, 12.4 and 29.8 s | 8.2, 11.5 and 12.1 s | 10.6, 28.7 and 26.0 s |
| edited, to stay away until 40 tables are filled | 25.0 s | 9.7 s | 24.9 s |

**All eight runs failed the case, which wants the node ready within 10 s, and two of the four votes were late too.** Readiness has not come sooner.
In the three runs of the first row, the last replica voted 3.3, 4.7 and 3.0 s after its process had started, and nothing was copied before. The rest was mostly the start of two JVMs.
It was not run on cores of its own, nor on real machines.

Without moves, at 1 GB, the node voted after 3.4 s, and the three had read 35 MB. The only run at 10 GB is still [the first](1721-replicas-streams-and-joins.md).

## The moment without a voter

A predecessor that has voted until it hears of its successor's term has all that its seat ever acknowledged. So it can stand in for one neighbour.
The other is still needed. It makes the term outlive the predecessor's disk, and only it can tell of a rival that has voted behind the predecessor's back.
So the answer to an announcement says which term it has replaced, and both must name the predecessor's. That is kept in memory only: a restart of either at that moment is a second fault.

The usual join goes first, and this one starts once that has failed or has taken 200 ms. A request that waits for a silent neighbour asks the successor again meanwhile.
Nodes of 0.4.0 do not say what was replaced, so beside them a join needs both neighbours as before.

## The model

Both rules were added to the composed model of the store's design. With more replacements and lost disks than usual, none of 300,000 histories failed, nor did any of 100,000 with the usual faults.
The first 100,000 had 31,358 takeovers, and left 116,058 fills for later. Each rule also has a story.

| without | the second failure came after | as |
| --- | --- | --- |
| `fill-is-on-two-disks` | 1,218 histories | a history that is stuck |
| `predecessor-voted` | 53,916 | a stale read |
| `no-holder-between` | 1,924 | a stale read |
