# A backup left out a table that showed no primary

**How it showed.** The author of [0830](0830-a-served-table-was-not-found.md) noted it. A site that has lost its promotion of a new table shows no primary, though it has acknowledged writes. A backup that began then succeeded without the table.

**Cause.** Whoever went through the tables took "no primary" for "no writes".

**Fix.** A site promotes a creation only once every other site has confirmed it, and a catch-up brings those confirmations back. So a table that lacks one was never served there, and its status now says so (`neverServed`).
A backup leaves out only those, and a creation that is stuck in a cut stops none. It waits up to 30 s for any other, and then saves it or fails. The site's own mover can promote such a table without any other site.

The author of this fix went through the others who read the tables:

| who | without a primary | now |
| --- | --- | --- |
| a requested repair | was `done` without the table | reads the storage of each creation that some site has confirmed |
| the export of a table that was deleted just then | got 404 for good, as nobody promotes a deleted table | reads the same, and the table is listed as retained |
| a plan | was refused, since "there is no table" | is refused, since it "is still being created" |
| an export, an import, a move | gets 503 or `table-not-ready` | the same |
| a proposal | proposes no move of it. The storage still keeps its placement from being removed | the same |
| the repair of a gap, and a retirement | go by the storages that were ever live, and by no table | the same |

**Tests.** `ExitCodesTest.aBackupLeavesOutATableWithoutAPrimaryOnlyIf…`, and the stories `a-forgotten-table-is-repaired`, `a-forgotten-table-is-deleted-and-exported` and `a-creation-that-waits-for-a-site-was-never-served`. The first three fail without the fix.

**Cost.** A table's status has one more field. While a site has no mover, a table that is created meanwhile stops its backups, as does any unfinished creation on a server of an earlier version.
