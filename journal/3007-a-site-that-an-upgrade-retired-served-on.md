# A site that an upgrade retired served on

A review of [2660](2660-the-old-rings-stayed-open-to-a-retired-site.md) found that only movers tell a site of its retirement, and none runs in steps 3 and 4. After the healing, its servers went on acknowledging writes that no other site would take. Its old servers never heard.

**Fix.** The command writes the notice to both of that site's catalogs every three seconds, as long as it runs. It costs nothing else.

**Test.** `upgrade-retires-a-site-in-a-cut` now has an old and a new server in that site, and requires 503 of both.

The other leftover, in [2661](2661-new-servers-served-a-table-that-an-old-one-had-deleted.md), breaks no promise. A new server can take writes for ten seconds after an old one has deleted the table. A deletion answers 202, and any server does that until its handshake. A server that has been asked for the table, as a client must before it uses a new one, refuses at once.
