# A retired site's write stayed in one of two live copies

**How it showed.** An outside tester of [1246](1246-the-retirements-repair-skipped-old-copies.md) found it, in the case `by-hand/retired-writes-stay-in-one-live-copy`. A move was held, and one ring lagged, so a lost site's last writes reached only one of the two copies.
After the retirement and its repair, the move was ended on the other copy, with the first one's ring dead. 100 of 100 documents were stale.

**Cause.** A living site pushes both halves of its writes. The repair gathered each live copy by itself, and carried only from old ones.

**Fix.** It carries from every other copy to the primary, and from there to each other live one.

**Tests.** The stories `a-retired-sites-write-is-in-one-live-copy-at-a-cancel` and `…-at-a-promote`, which both failed before.

**Cost.** That repair reads a moving table's copies three times each, and begins the table again if its copies change meanwhile.
