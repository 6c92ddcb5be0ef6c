# An emptied node believed `--founding`

**How it showed.** Case `founding-twice`: an emptied node was started with its first command line. It voted at once, and all 200 documents were 404.

**Cause.** The flag was taken on trust, although the node's peers knew that it had run before.

**Fix.** A founding node answers no read until all of its witnesses (0100) have said that they never heard of it. If one has, it starts again without the flag, as any emptied node does.

**Test.** Case `founding-twice`.

**Cost.** A ring's first start takes up to half a second longer. It waited for all of its nodes already.
