# A briefly full disk stopped replicas for good

An outside test left 10 MB free for 3 s, while small tables moved and one move collected. Two minutes later replicas failed with
"a write does not end", and never opened again.

## Causes and fixes

1. For ten minutes after a shortage, databases take turns to compact. The turn stayed with one whose reclaimer only waited for fills
   to end, and one that was far behind stayed halted. Now a patient reclaimer keeps no turn, and one that is far behind takes it.
2. Each second an erasure flushed its halted database, whose compaction was then refused. Level 0 gained a file a second, and at 60
   RocksDB stops writes. Now an erasure waits while its database is halted.
3. The closing queued behind the stopped write, and nobody resumes the compaction of a failed database. Now the verdict of a stall
   also cancels RocksDB's background work, which fails that write.

Letting all that are far behind compact at once would be shorter. It was not built: on a disk that is really tight they would fill it
together, and be aborted together, each time. For the same reason, one that found no room alone waits for its ordinary turn.

## Cost

In those ten minutes, a compaction loses its work when another database falls far behind.

## Tests

Without the fix, `FileEraserTest.anErasureAddsNoFilesWhileCompactionIsHalted` failed, and
`RocksDisksTest.aDiskWhoseWritesRocksDbHasStoppedClosesAndOpensAgain` hung. `CompactionTurnsTest` has two tests of the new order of turns.
No unit test shows that a patient reclaimer keeps no turn.
