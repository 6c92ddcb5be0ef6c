# Two clusters add one site (open)

**Found by** the simulator: seed 840002181 on 6d2c1967.

**How it showed.** Two sites retired each other, against the runbook. Each then added the same new site, within 2 s. That site never joined, and its mover acted on orders of both.

**Cause,** by reading. Both sides keep the cluster's id, so the new nodes take them for one cluster. They copy from one side before they learn the other's fence. Whether the first side's orders can reach the second that way was not looked into.

No fix was tried. A node would have to refuse a charter from beyond its first one's fences, and the refused side would have to give up its addition. `RivalAdditionsTest` is expected to fail.

[3870](3870-a-new-site-learnt-both-sides-fences.md) and [3871](3871-adding-the-other-sides-site.md) have narrowed it, and say what harm is left.
