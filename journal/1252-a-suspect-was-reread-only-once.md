# A suspect SSTable was reread only once

**How it showed.** An outside tester of the fix of [1092](1092-damage-that-a-read-met-was-not-mended.md) found it, in the case `by-hand/damage-that-reads-meet`. A bit was wrong for one read, and the rereading found the file whole. When it then went wrong for good, reads got 503 until something else found the damage. No answer was wrong.

**Cause.** The node remembered each suspect for good, and Cassandra never clears its mark.

**Fix.** The node clears the mark of an SSTable that it finds whole, so the next read that fails shows. One that it could not check keeps its mark, and is tried again. The pauses between one file's rereadings double, up to 512 s.

**Test.** `ChunkChecksumsTest.anSSTableThatWasFoundWholeIsRereadWhenItFailsAgain`, which failed before. It does not cover the pauses.

**Cost.** An SSTable that fails reads and yet is whole is read through again and again, at those pauses.
