# A fill lost a document's deadline

**Found by** the simulator, in a seed that a change of the rounds had shifted.

**How it showed.** After a move, a document with a `ttl` never expired.

**The cause.** A fill's source reads its files of rows and cells back, but did not read that of deadlines. Its builder dropped an entry, and all three receivers took the file. No later check looks at that index.

**The fix.** The source reads that file back too, and refuses it if an entry is missing. It costs one pass over the deadlines of a piece.

**The test** is seed 2000000001 of `SeedsTest`, which failed without it. A later change will shift that seed, and no story pins this.
