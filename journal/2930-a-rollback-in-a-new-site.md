# A rollback revived deletions in a new site

**Found by** an outside test, `rollback-revives-deletions-in-a-new-site`. A site that was being added had copied a table, and missed the deletions that a move then collected. After a rollback it served those documents again.
Its reads copied them to the collected copy, so a cancel of the rollback spread them to every site for good.

**Cause.** A rollback compares its target with the vectors that its own site recorded in the collection. The new site had none, so it passed.

**Fix.** A site without a proof of its own takes another's, by preference of one that remains. If the target does not cover it, the site passes a barrier from every site, and only then calls the markers lost.
It does so at the rollback and not at the join, which also covers sites that 0.6.0 has added, and keeps a dead old ring from holding up a join.

**Cost.** One more read at each step of a rollback in a table that has collected. Voiding such a rollback now needs the old ring's quorum in every site.

**Test.** The story `a-rollback-in-a-site-that-missed-the-collection` broke P1 before.
