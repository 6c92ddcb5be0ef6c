# Moves to many shards ended nodes

**How it showed.** Case `many-shards-end-nodes`: 64 tiny tables were moved to 65,536 shards together, and nodes with heaps of 384 MiB ended with `OutOfMemoryError`.

**Cause.** A load writes its shards in the order of their tokens, so it makes a key and several more objects for each, with rows or without: over 20 MiB for 65,536. And a node took any number of loads at once.
Each question about room also listed all the shards, and a small load made a mutation for each shard of a batch without counting it.

**Fix.** Loads share an eighth of the heap (`LoadMemory`), and wait their turn for it. One is charged 2 MiB, and 512 bytes for each shard. A small load's batch counts its shards too. The question about room no longer makes a list.
The bound is on the node, so it holds for any number of movers, and for those of the last release.

**Test.** The case, which said ok: nothing ended in its 10 minutes, in which moves were promoted steadily, but not all of them. It is in `lab/src/test/cases`, and fails without the fix.

**Cost.** On a heap of 384 MiB, loads of 65,536 shards run one at a time, and others 24 at a time.
