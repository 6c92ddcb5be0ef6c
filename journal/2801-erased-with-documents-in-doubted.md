# A move said `erased` with its documents in `doubted/`

**Found by** a review of [2640](2640-an-erasure-saved-the-erased-documents.md).

**Cause.** The erasure did not look into that folder. And a replica saved more than it had to: at any late carry, also one that destroys nothing, and whenever its two neighbours were silent.

**Fix.** An erasure waits while a replica's node has such a file of the table. Only a purge, a hearing or a salvage saves anything, and it first asks every replica of every site for its voucher.

**What no fix can close.** A disk that is put back *after* the erasure, and for which nobody vouches: all are silent, or an earlier release purged the copy. The same disk and the same answers come of two runs. In one the document was deleted and collected. In the other its second disk was put back without a sign, and this is the last copy. Only the list of markers could tell them apart, and an erasure must drop that. The node saves the file, logs it, and counts as having a folder set aside, which alerts.

**Cost.** An erasure can wait for an operator.

**Tests.** The stories `an-erasure-waits-for-doubted-documents` and `another-sites-purge-vouches-for-an-old-disk` failed without the fix. `OldDisksTest` shows the rest, and is expected to fail.
