# A past retirement stopped a guest's patches beside one dead node

**Found by** an outside test of [5511](5511-a-guest-patched-too-soon.md), which had caused it. A table moved to a placement whose first site was retired long ago. With one node dead, the guest's patches got 503 from `mirroring` on.

**Cause.** The guest owed a catch-up for a host that could never have had a write to that copy. The simulator missed the needless wait, as its operator repairs whichever node such a wait names.

**Fix.** Before a guest confirms a new copy as created, it records that it has caught up, unless it owes that for another copy. No site writes to the copy before that confirmation.

**Test.** The story `a-guest-owes-nothing-for-a-copy-from-after-the-retirement`.
