# A site that was lost amid an addition could not be retired

An outside test killed a site within `site add`, after the announcement and before the charter. [2621](2621-a-site-lost-while-another-joins.md) had left that gap. The retirement waited for the new site, which had no catalog, and a repeat of the addition got 409 until the retirement was done.

**Fix.** An addition that has been announced may be repeated during a retirement. It gets through once the lost site is fenced, and the rest is as in 2621. It costs nothing.

**Test.** The story `a-site-is-lost-amid-an-addition`, which breaks P4 without the fix.
