# A burst of clients was turned away

**How it showed.** 1,000 clients with good tokens connected at once to a server with TLS, on a busy machine. Every one was reset. 555dafc served them all in 7 s, so the fix of [0621](0621-key-updates-ended-a-server.md) had brought this.

**Cause.** A handshake takes several turns, and each went to the end of the line, so none could end before all had begun. Netty's limit of 10 s for a handshake counted those waits too, and ended them all.

**Fix.** Connections that have begun get four turns for each of a newcomer. The 10 s count only while the peer is silent. A hello that waits is dropped when its peer hangs up, so a flood leaves no line behind.
All 1,000 are now served, the first after 1.9 s and the last after 16 s.

**Tests.** `StrangersAndTokensTest.aConnectionThatHasBegunDoesNotWaitBehindAllNewOnes`. `SecureClusterIT.strangersGetLittleOfANodesPorts` checks that a silent peer is still closed on. The dropped hello has no test.

**Cost.** A peer that drips its handshake has a stranger's minute, and not 10 s.
