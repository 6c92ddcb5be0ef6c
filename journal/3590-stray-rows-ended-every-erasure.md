# Stray rows ended every erasure

**Found by** a review of [3200](3200-a-mirror-that-nobody-owned.md), which caused it. An earlier release had left rows of a mirror that only a retired site knew of. Every collection of every table then ended as `neverErased`.

**Cause.** Such rows name no table, so they may be any table's. Nothing could delete them.

**Fix.** The erasure asks a quorum of every site for the shard's table, and the open orders for its maker. If neither places it, each replica seals it, saves its documents in `doubted/`, and purges it. The erasure waits for those files as for any others, and then clears the shard's log too. A collection never hears such a shard, or a replica that was away would give it to the wrong table.

| not chosen | why |
| --- | --- |
| Pass over rows without a name | `erased` could be false |
| Purge them unsaved | They may be a write's last copy |
| A command that deletes them | `doubted/` already asks the operator, and shows what is at stake |

**Cost.** A file for each document on each replica, which has no bound but the disk. Erasures wait until an operator deletes them, and for nodes of earlier releases, which lack the call `purge-stray`. An order that surfaces even later finds its target purged, and must be cancelled. A move that has ended as `neverErased` stays so: collect again.

**Test.** `StrayCopiesTest`. Its case with a table's name failed before. Those without one forge the rows: no earlier release was run.
