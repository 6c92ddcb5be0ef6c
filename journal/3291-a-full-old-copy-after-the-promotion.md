# A full old copy failed reads after the promotion

**Found by** a review of [2881](2881-a-full-primary-refused-reads-amid-a-move.md). A failed write lands on the new copy alone. Until the site had switched, a read had to give it to the old one, which refused.

**Fix.** Once every site knows of the promotion, nothing makes the old copy the only one without a carry from the new. So the read answers, and the old copy goes without the row. Any site's switch shows that all know. Otherwise the read tells them itself.

**Cost.** A read of the catalog for each such get, and of every site's before the first switch.

**Open: a promotion that is written in a cut.** The site's facts are the same in two runs. In one, no other site has the promotion: the site may lose it with its catalog's disks, and a cancel would take the new row back.
In the other, it has switched, acknowledged a write on the new copy alone, and lost the switch: the old row is stale. So the facts allow neither answer. `AssumptionsTest` has it, as expected to fail.

**Tests.** `a-full-old-copy-is-left-out-after-the-promotion` failed before. The last read of `a-full-primary-is-read-amid-a-move` now gives the acknowledged write. That story failed on half of its seeds, as the last carry waits 5 s for each full replica. It now refuses those carries at once, which is a kinder workload and no fix.
