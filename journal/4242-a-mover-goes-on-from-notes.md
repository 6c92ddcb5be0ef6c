# A mover goes on from notes

**The problem.** A mover took every replica that it met first for restarted. So each start audited every shard, and loaded every table for the tidier: 95 s and 800,000 calls among 70,000 tables.

**The choice.** Movers note in their site's catalog the runs of each group's replicas at its last audit, and how far each replica was tidied (`TidyNotes`). A note is written only when nothing is left undone. A mover that starts from it is then just the last one after a pause, and needs no new argument. In the simulator, with 4,000 tables of four shards, restarting both movers took 14.5 calls a table before, and under 0.05 after. It was not timed among 70,000 real tables.

Two things were wrong at first:

- A mover may see one replica restart and die, and the next see a second while the first is silent. So a replica that has not answered yet counts as restarted, once another has.
- The first inventory after a note lists all shards that were written since, for up to an hour. It has to wait its turn like a whole one, or it could fill the heap.

**What is left.** When two replicas of a group have restarted, as in a rolling restart, the audit still walks all tables, eight at a time. An index from groups to tables would limit it to that group's. The tidier still loads every table once an hour.
