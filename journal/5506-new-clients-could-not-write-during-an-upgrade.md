# Python and TypeScript could not write through a server of 0.6.0

**Found by** an outside test: half of the puts were refused during a rolling restart.

**Cause.** They reserved again without a digest only after a new server's 409. An old one answers 400.

**Fix.** They do so after a 400 too, as the Java client does. A request that is really bad is refused again.

**Test.** The conformance case `so is a server of 0.6.0…`.
