# The last carry ignored an operator's hold

**How it showed.** A site that was held compared a whole table all the same, just before its purge.

**Cause.** That carry was paced as a handover, which heeds neither a hold nor the greatest rate. No client waits for it.

**Fix.** It is paced like the carry of DROPPED.

**Test.** The story `a-hold-stops-the-last-carry` fails without the fix.
