# A site that was lost while another joined could not be retired

**Found by** an outside test, once.

**How it showed.** The retirement waited for the new site for ever, and the new site never joined.

**Cause.** A circle. No site fenced before all others had agreed, the new one too. That one's catalog could not vote before it had heard the lost site, or of a fence against it.

**Fix.** A fence no longer waits for the agreement of a site that is not counted yet. The fence spreads to that site's nodes, its catalog joins, and it agrees and fences. The retirement still ends only then, or the lost site's rows could come by way of the new one. A new site does not begin to serve amid a retirement, so its guests never use two hosts.

If the site dies within the `site add` itself, between the announcement and the charter, the new site has no catalog to agree with. `decant site list` names it, and the operator retires both.

**Cost.** If two sides retire each other while a site joins, that site may end up shut out by both, and has to be retired too. It has served nothing.

**Test.** The story `a-site-is-lost-while-another-joins`, which breaks P4 without the fix.
