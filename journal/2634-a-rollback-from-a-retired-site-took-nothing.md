# A rollback from a retired site took nothing along

**Found by** an outside test: `rollback-past-a-lost-copy-skips-the-newer-one` and `rollback-leaves-a-new-site-without-the-table`.

**How it showed.** A rollback over two moves served the oldest copy, without the writes of the retained one in between. And a site that had been added since the move answered 503.

**Cause.** A rollback skips the carry from a primary whose sites are all retired. That carry was also what brought the rows of later copies, and what found a missing target.

**Fix.** In its place, each site first copies the target if it lacks that, and carries to it from every other retained copy.

**Cost.** Such a rollback needs a quorum of those copies, unless they have expired.

**Tests.** The stories `a-rollback-from-a-retired-site-passes-over-a-copy` and `a-rollback-from-a-retired-site-meets-a-new-one`.
