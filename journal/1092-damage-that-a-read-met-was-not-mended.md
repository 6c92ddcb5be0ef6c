# Damage that a read met was not mended

**How it showed.** An outside tester of the fix of [1040](1040-a-chunk-was-believed-in-any-file.md) found it, in the case `damage-that-reads-meet-is-not-mended`. It is older than that fix. One bit changed in the chunk where a document begins. Reads met it again and again, and the node kept the file until its slow rereading came to it, which takes three days a terabyte. With one node in a site all 178 reads got 503. No answer was wrong.

**Cause.** When a read's first chunk is corrupt, Cassandra 5.0.9 throws a `NullPointerException` from its own handler, with no cause. So the node's handler never heard of damage.

**Fix.** That handler of Cassandra's has marked the SSTable as suspect by then. Each second the node looks for such marks, and reads each newly marked SSTable through at full speed. That needs no patch, and covers any other place that loses the error.

**Test.** `ChunkChecksumsTest.damageInAReadsFirstChunk…`. It calls the new method, so it cannot run on the old code, and it does not cover the timer. The case did fail there. With that method emptied by hand, the test fails: no damage is reported.

**Cost.** A look at the list of SSTables each second, and one more thread. Neither was measured.
