# 1881: Feeds, and the entries of sealed shards

## The problem

No search index could keep in step. The design was a follower without rows, with one vector for each group, and it said that moves need no handling: fills are not logged, and logs outlive purges.

## A replica that missed a whole move

That was wrong. A follower skipped the entries of a sealed shard and adopted the vector all the same. So a replica that was away from a write until the purge had no entry of it, in the old copy or the new one. A feed that was behind, and read that replica, lost the change for good. This was found by reading, and the story `a-feed-reads-a-replica-that-missed-a-move` shows it.

| option | why or why not |
| --- | --- |
| Read the logs of a quorum | Every change comes twice, and clones spread the log that lacks the entries |
| Keep a fill's baseline below every feed's position | One forgotten feed would have every move log its whole table |
| Notice the gap, and scan the table | A feed would report a whole table because one node was away |
| **Pass the entries on without rows** | It costs nothing unless a replica is behind at a purge |

Rows are what normally ends an entry's travels, since a write that changes nothing is not logged. An *echo* therefore names a vector, and whoever covers that has it already. A follower that passes one on makes it name a vector that it covers itself, or two replicas could echo for ever after the origin's death.

## Where the state comes from

The design delivered only what a quorum covers, and read the entry's own storage too. But an unfilled copy answers no read. Instead the feed reads the live storages, and compares the row with the entry's version. If that is newer, it takes the row from the replica that gave the entry, and writes it to the live storages first. Usually that is one read for many keys, and no wait for streams.
The quorum is asked only before an empty answer, which is why `caughtUp` can be believed.

A feed stays with the replica that it read last. Going back to a fixed one would repeat all that this one logged while it caught up.
A token that sees only some of a feed's tables has positions of its own, or its acks would skip the others' changes.

A group's log is read in order, so one table that cannot be read holds up the other tables of its group, in the feeds that cover it.

## Groups that go away

A review found two faults, and the stories `a-feed-is-behind-a-retired-site` and `a-feed-outlasts-a-ring` showed them. A feed skipped the groups whose sites were all retired, and said that it had caught up. And it asked a removed placement's groups for ever.
Now a removal records its groups' last vectors, which hold until the placement is added again. A feed skips a group if it covers that vector, or is younger than the removal or the retirement. Any other group without a site expires the feed, even one that happened to have missed nothing. Telling those apart would take a record at every move.

## Figures

As in [1880](1880-ordered-keys-and-a-race-of-separators.md), on five busy cores, with one consumer that takes 1,000 changes of 1 KB and then acknowledges them. The first of each four is cold.

| documents | changes a second over HTTP | through the Java client | delay in ms, median and greatest | from another site, 80 ms away |
| --- | --- | --- | --- | --- |
| 20,000 | 15,862, 15,902, 32,187, 17,023 | 7,903 | 33 and 83 | 184 and 216 |
| 200,000 | 13,097, 22,886, 25,707, 22,463 | 15,441 | 24 and 45 | 174 and 275 |
| 200,000, later | 27,635, 23,607, 25,817, 30,657 | 19,593 | 15 and 59 | 165 and 229 |

Before the second run the client stopped copying each document to look for surrogates, and before the third it stopped searching whole pages with a pattern. The machine's load changed too, so neither gain is known by itself.
`decant feed read` printed 100,000 changes in 10.9 s. With one of three nodes paused, eight changes took 0.01 to 0.18 s. Three moves, each begun right after 200 changes were acknowledged, repeated none.
Feeds were not run on thousands of groups, where an empty answer costs five calls for each group of its segment.
