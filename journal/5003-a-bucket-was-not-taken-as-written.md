# A topology's bucket was not taken as it was written

**Found by** an outside test.

**How it showed.** The key `004512e3400000000000001` was rendered as `Infinity`. A bucket with an underscore or a capital was refused as if it had no name, and so was the region `RegionOne`.

**Cause.** YAML read the key as a fraction, which JSON spells as a string once it overflows. The patterns were those of Amazon's new buckets.

**Fix.** A topology has no fractions or dates, so values that look like those stay text. A name may have whatever is safe in a path. It costs nothing.

**Test.** `TopologyFileTest.aBucketIsTakenAsItIsWritten`, whose five rows failed before.
