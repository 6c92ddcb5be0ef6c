# No more storage after a retirement

**How it showed.** In `no-new-placement-after-retirement`, `placement add` was refused once a node had never heard of the retired site. In `no-new-ring-after-retirement`, no topology could add a ring without hosts there.
Each render also undid the runbook's edit of `distant`.

**Cause.** A new keyspace demanded nodes in every configured site, and a topology could not say that a site is retired.

**Fix.** A placement needs the sites that remain. A topology takes `retired: [SITE]`: that site gets no files, needs no hosts in a new ring, and is in nobody's `distant`.
It must stay under `sites`, and `render` says so, since each site's tokens are offset by its place in the ring: without it, an emptied node would come back with another's token.

**Test.** `RetiredSiteRenderTest`, and the first case among the scripted ones.

**Cost.** A new field of the topology.
