# Work that follows writes has an allowance

**The problem.** An outside test wrote 200 kB/s to a table of 1 MB that could move at 100 kB/s. The move stood at 99% after 150 s, as each round of the carry was longer than the last. A second test lifted the rate during a round, and nothing changed.

The carry was only the visible part. With *r* for the rate of writes divided by the pace, these loops followed clients' writes:

| loop | why | its length before (argued) |
| --- | --- | --- |
| The rounds of a carry | Each takes what was written during the last. There were up to eight in each of four or five steps | *r* times the last, for each round |
| A fill's load, and its verification | Each piece reads a new snapshot | With new keys, e^*r* times the table. At the end of one prefix, for ever |
| Mending a verified piece | It fetches the rows of now, and the last piece ends where the shard does | For ever, at the end of a prefix |
| A shard's paced copy between replicas | It is the same two passes, without a mover | The same |

A clone reads one snapshot. A join, a barrier and a follower that catches up go to a vector that is fixed at their start. A replaced replica and a sealed copy get no writes. The comparison after a trimmed log reads new snapshots, but has no pace.

`BusyTablesTest` writes 20 times the greatest rate, or 5 times what a busy node's budget gets through: to new keys, to the same keys, and at the ends of one and of four prefixes. All eight of those moves, and a rollback, failed to end in 180 simulated seconds.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Carry once, and then start mirroring | It mends no fill. The mirrored steps still carry all that was logged since, four times over, so they take *r*^4 |
| Exempt carries from the limits | A rollback after a day, or a promotion after a long hold, would hit clients with all its backlog at once |
| Leave rows out of a fill that are newer than its start | The least work, but it changes what a lineage proves. The scan would still have to pass over those rows, and the carry to outrun the writes |
| Count only rows whose versions are older than the move | It rests on clocks, and a restore writes old versions |
| A node carries several entries for each that is logged meanwhile | Shards and keepers take turns, each with a later snapshot. So the round as a whole still grows exponentially |
| **An allowance, beyond which the work is overdue** | It is abrupt: clients can notice the rest of such a move |

## The rule

- **A scan** may read twice the size that there was at its start. A fill's verification goes by the size before its load. A size is only an estimate, so the mover measures again at that point, and a table that has not changed keeps to the limits.
- **A step's first round** may take a quarter of the time in which its backlog grew, or 10 s if that is more. Each further round gets half of that, or half of what the last took. Holds do not count. An overdue round that gains nothing is the last.
- **Overdue work** waits only for a hold. Its bytes beyond the rate are not charged afterwards, or the rest between two rounds would grow in their place.
- A mover asks a node about a running carry once a second anyway. That call now brings the carry's pace. Earlier nodes skip the field.

What is left is the case that clients write faster than an unpaced copy goes. A copy handles rows by the page, so it costs far less than the writes did (argued). Each step then has at most two rounds.

## Numbers

| counted in the simulator, in seconds | new keys | the same keys | one prefix | four prefixes |
| --- | --- | --- | --- | --- |
| 20 times the greatest rate. A quiet table takes 20 | 102 | 55 | 118 | 109 |
| 5 times the budget | 174 | 105 | 159 | 153 |

On real processes, one run each: the first test's move ended after 53 s, with rounds of 2,650, 4,050, 2,000 and 650 rows, and after 11 s when the writes went to another table. The second ended within 2 s of the lifting.

**Cost (argued).** A request pays nothing. A move that is not outrun does the same work as before. Each mover that helps with a large pass, and each paced copy between replicas, asks for one more size.

**A wrong guess:** that the loop in the report was the whole bug. With ordered keys, the move never got as far as that loop.
