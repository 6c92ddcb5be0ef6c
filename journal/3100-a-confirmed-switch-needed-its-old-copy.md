# A confirmed switch still needed its old copy

**Found by** an outside test, and caused by [2920](2920-a-switch-onto-old-disks.md). A target lost power while a dead server held up the switch's handshake. The move showed `promotedEverywhere`, so the old ring was switched off. The table then answered 503.

**Cause.** A site confirmed the promotion while its proofs had only terms. After a reboot, only a carry from the old copy replaces those.

**Fix.** The site gives them their vectors between the handshake and the confirmation.

**Cost.** `promotedEverywhere` waits for the target's quorum, and after such a reboot for the old copy's. Each site reads the proofs once more.

**Not covered,** by reading: a promotion that a later order has overtaken, or that a mover of an earlier release confirms.

**Test.** The case `promoted-everywhere-needs-the-old-copy` failed twice before.
