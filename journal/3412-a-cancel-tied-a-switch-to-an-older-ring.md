# A cancel tied a switch to an older ring

**Found by** an outside test of [3290](3290-reads-beside-an-unmet-proof.md). A table had left a ring, which was switched off. After a cancelled move, a reboot amid the next switch gave 503 until that ring was back.

**Cause.** A former primary's switch was looked for only in its latest promotion. A cancel or an expiry is promoted onto the primary with no switch.

**Fix.** All promotions since it last became the primary count. It costs nothing.

**Test.** The story `a-cancel-ties-no-switch-to-an-older-copy`, which failed before.
