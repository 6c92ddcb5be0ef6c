# An early put erased the home's later writes

**Found by** an outside test. The manual had stated it as a rule.

**How it showed.** In a cut, one site put each key once. The home then acknowledged 200 conditional writes, and all were gone after the healing.

**The cause** and **the fix** are those of [5400](5400-an-earlier-write-never-erases-a-later-one.md): the later write now wins, and a patch lands on an earlier put.

**The test.** The story `an-early-put-crosses-later-writes` breaks a promise without either half of that rule. `patches-cross-the-rise-of-the-level` mixes patches from before and after level 7.
