# A new successor counted as a lost disk

**Found by** an outside test ([3043](3043-a-give-up-expires-young-reservations.md)). After `node give-up`, reservations of two minutes got 410.

**Cause.** A successor begins on an empty disk, and kept that sign until it voted. Others count the signs of every admitted holder. So one that was admitted, and then stopped or was overtaken before its vote, looked like a lost disk, though it had just taken everything. The given-up node made two. A table's group went by the same count, and recorded lost writes.

**A wrong guess.** I first suspected that the operator's word also admitted a successor for a living seat. It does not.

**Fix.** A successor drops its signs when its join has everything, before it is admitted. One that an operator's word admits still counts.

**Cost.** One more sync for each successor.

**Test.** The story `a-give-up-beside-a-new-successor-expires-no-reservation` got 410 before. The storm's logs fit this cause, but do not show admissions.
