# A racing deletion ended a retention

**How it showed.** An outside tester found it, as a variant of [0664](0664-a-retention-that-was-cut-short.md). During a cut, one site acknowledged a deletion with `retain=24h`, and the other then one with `5s`. Within a minute of the healing the table was purged.

**Cause.** Only the top order's retention was timed, and the later deletion outranks the earlier.

**Fix.** Every deletion of the table is timed, and it expires when all have run out. The listing shows the longest. One that stands in for a lost deletion still gives way to the real one.
A site that knows of two deletions gives both to every site before it confirms the later one.

**Tests.** The stories `a-racing-deletion-does-not-end-a-retention` and `a-deletion-expires-before-its-rival-has-crossed`. Both fail on the old code, and the second without that exchange. The tester's case is `by-hand/racing-deletion-ends-a-retention`.

**Cost.** Deletions that race take one more exchange between the sites. A mover of an earlier version still times only the top order.

A deletion whose server stalls between its look and its write, until a rival has expired, gets its `202` and retains nothing. The table was then deleted on the rival's terms, and is never listed as retained.
