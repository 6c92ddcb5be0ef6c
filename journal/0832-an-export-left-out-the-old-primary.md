# The export of a deleted table left out a storage that was still live

**How it showed.** In a story, a site's mirror lost a write, another site promoted, and the table was deleted before the first had carried and switched. Its export there lacked the write, which reads had returned until the deletion.

**Cause.** That scan went by the live set that all sites share, and not by its own site's.

**Fix.** It goes by its site's, like every other request. The deletion retains the old primary as long as the new.

**Test.** The story `a-table-is-deleted-before-a-site-has-switched` broke a promise before.
