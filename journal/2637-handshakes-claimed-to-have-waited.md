# Handshakes claimed to have waited

**Found by** a review (K26).

**How it showed.** For minutes after a server's kill, every handshake was logged as `handshake-outwaited`, which three scenarios take as evidence.

**Cause.** A dead server stays in the registry, and is behind every announcement.

**Fix.** The event needs a server whose lease may still have run at the announcement.

**Cost.** None.

**Test.** `MoverChoresTest.aServerThatDiedLongAgoIsNotOutwaited`.
