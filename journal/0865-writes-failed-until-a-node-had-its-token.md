# Writes failed, noisily, until a damaged node had its token

**How it showed.** A node that started on a damaged disk logged an `IndexOutOfBoundsException` for each write of its first moments, some hundreds of them (0495, 0690). No such write was acknowledged.

**Cause.** That node has forgotten the ring, and listens before it takes its token. Cassandra looks each write up in the ring, only to warn of one that is not this node's, and that fails in a ring without tokens.

**Fix.** A patch leaves the look-up out while the node knows no token. The write is stored and acknowledged, as it would be a moment later.

**Test.** `PatchesTest.aNodeThatKnowsNoTokenYetTakesAWrite`. A real node that started as damaged amid writes logged none.

**Cost.** One more patched class.
