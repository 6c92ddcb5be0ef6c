# New servers served a table that an old one had deleted

An outside test deleted a table and made it anew through an old server, in step 3 of an upgrade. A new server still showed the deleted table's primary, and acknowledged 50 writes. All were purged with it.

New servers read a copy of the catalog from step 2, and followed only the old catalog's tokens. Of the orders that an old server takes, only a deletion changes what a name means without a handshake, and handshakes are blocked. Now each read of a table's facts adds the old catalog's deletions (`LateDeletions`). No mover runs that could flush a cached view, so a request also needs such a look from the last ten seconds. Within those, a server that has not been asked about the table can still write to the deleted one, as at any time before a deletion's handshake.

**What failed.** The first fix refused every read of facts that differed. The new case showed that one such table then failed the whole backup of a retired site, for good.

**Cost.** Until step 4, each server reads both catalogs every five seconds for each table that it uses, beside the one read that it already made. Documents get 503 if the old catalog is away for ten seconds, as on an old server.

**Test.** `upgrade-retires-a-site-in-a-cut`.
