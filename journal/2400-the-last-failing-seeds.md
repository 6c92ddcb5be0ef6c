# The last failing seeds

**Problem.** New seeds from 20000001 on were run on 8dd42fcb, and those above 30000000 on 030aabb9, after the fixes of 2220. Each row has a story or a test that was seen to fail without its fix.

| seed | kind | cause | now |
| --- | --- | --- | --- |
| 20000023 | stall | `repair reopen` asked every other copy of the table, and failed on one whose sites were all retired. A lost shard could not be given up, so no repair ended | Such a copy counts as lacking the shard |
| 20001153 | wrong status | **A move showed `erased` while a replica's log had the old keys.** An erasure passed over drained nodes, but one may be named for a seat, or have a group founded on it | A drained node is asked like any other. It may be silent only about replicas that were replaced |
| 20001153 | its cause | One round called a node drained, and also named it for a removed node's seats | It stays draining |
| 20002224, 20011158 | checker | A feed's failed creation landed late and took its place, with another id and earlier positions. The feed missed nothing, but the checker ignored pages with that id | They count, as owed and as reported, while the consumer has neither lost nor deleted its feed |
| 20003320 | stall | A deleted table had its source only in a retired site, and its mirror was lost. `repair reopen` tried only the source, so the retention never ran | It opens the first live copy whose sites are not all retired |
| 30000251 | checker | A read with `atLeast` was paused while its table was deleted, made anew and collected | It may find nothing, if an earlier table acknowledged the write and a floor has passed it |
| 30000616 | stall | Two sites retired each other as one founded a group. The other listed it and never got its record, so its feed failed for good. By reading, so would erasures and surveys of nodes | A process that has failed on a group asks all remaining sites, and leaves it out if none has the record |
| 30006640 | wrong status | A stalled delete landed below the floor after the move had ended. The erasure went by its earlier count of markers | One that has met an obstacle counts again. A delete can still land after the last count |
| 30001121 | loss, beyond the limit | All three disks of a placement in one site were put back. A write was then only in an unfinished clone, which was deleted | Such a clone is set aside and carried from. That costs its room and a comparison, which was not measured, nor run on RocksDB |

Such a late creation still makes acknowledged changes come again, which "at least once" allows.

A wrong guess: 20002224 first looked like a document that expired between the last page and the check. Printing whole versions showed that the marker had been reported.
