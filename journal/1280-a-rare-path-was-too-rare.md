# A rare path was too rare for 400 seeds

**How it showed.** CI failed on dd56cd06: none of its 400 seeds took the path `stragglers-purged`. Every promise had held.

**Cause.** That path needs a late write above a purge's tombstones, which go above all rows that have come. 2,000 seeds took it 20 times, so any change to the protocol could shift it out of the 400.

**Fix.** The simulator has the fault that it lacked: all writes of the clock that is furthest ahead are stuck for 25 s. 500 seeds then took the path 22 times. A first form, for any clock that is ahead, made it 6. The test is unchanged.
