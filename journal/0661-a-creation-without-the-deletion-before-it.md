# A creation without the deletion before it

**How it showed.** Case `lost-deletion-hides-retained-table`, and seeds 300774, 311177, 323876 and 72000344 of 555dafc. A site deleted a table, made it again, and was retired. The others got only the creation, and could neither read nor purge the old table.

**The cause.** A later incarnation ends the earlier ones, but only a deletion retains and purges one. The two were separate writes.

**The fix.** A creation is written together with the deletion before it, so the others learn the real `retain`. A mover also checks: if an earlier incarnation lacks its deletion, it asks every site,
and if none has it, writes one. The retention is then unknown, so it is 30 days. That also mends what 555dafc has left behind. The stand-in ranks below the real deletion, should that surface.

**The tests.** The stories `a-deletion-is-lost-with-its-site` and `a-creation-crosses-without-the-deletion`.

**The cost.** One more row in a creation's write. A table whose deletion was lost takes disk space for 30 days; one that was to be kept for longer than that is not.
