# A window for rounds

**The problem.** Since [5400](5400-an-earlier-write-never-erases-a-later-one.md), one patch sends all of a table's writes through the ballot groups. They lie on the ring that keeps the leases and facts, so one busy table could stop every other.

| option | what it lacks |
| --- | --- |
| A fixed number of rounds for each server | It is too few for two servers, or too many for hundreds |
| A rate that the site's servers share | Nobody knows what the ring can take, and the counter lies on it |
| **Each process halves its number when a promise takes over 250 ms** | Built, as `RoundWindow`. The fewest is 8, so the ring must bear 8 calls from each server |

Only the last was built. Tables take turns at the places, and a round that has none after 5 s gets 429. A place is held only until the promise, so a table whose own replicas are dead keeps none. `DocumentWritesTest` floods one table on slow ballots, and patches another meanwhile. It was not tried on a large cluster.

A full table would fill the catalog's disks with rows that it cannot take. So after such a failure, a process refuses that group's plain writes for a second without a round (`FullGroups`).

## Ballots that grow with the site

**Not built.** So a table that is patched can take no more writes than the catalog's ring. This is the design.

A record's group is its hash modulo the groups that the site was founded with, and changing that would part a key from its promises and rulings. But ballots have epochs, and a closed epoch leaves nothing behind. So:

1. A mover makes ballot groups on the rings of tables, as it makes a placement's, and writes "from epoch E on, the groups are G" to the catalog, with E two epochs ahead.
2. The old groups refuse ballots from E on, and their refusal names the new list. They seal and close the earlier epochs at once, which finishes every open value.
3. The new groups grant nothing until the old have closed. A request of an earlier epoch looks for its ruling in the old groups, until those forget it.

Rounds would pause for that closing, once for each doubling of the site. What needs care is the loss of a ballot group in the middle, and that a ring which is drained must hand its ballots on.
