# Key updates ended a server

**How it showed.** `stranger-ends-server-by-key-updates`: one TLS connection without a token asked for key updates and never read. The server queued an answer to each, until its heap was full. Movers have the same listener.

**Cause.** TLS answers by itself, below every bound on requests. For the same reason handshakes could take all of the one thread that serves clients and renews the lease,
and strangers could push out clients: when the room for connections or heads was full, the longest idle or the largest went, whoever's it was.

**Fix.** `SocketGuard` lies below TLS, and closes a connection that has more than 32 small writes unsent. A connection is a stranger until it shows a good token.
`StrangerTurns` gives all strangers half of the thread, in turns of 2 ms, one address after another. A stranger gets a minute and 32 answers. When room is full, strangers beyond a quarter of it go first.

**Tests.** `SecureClusterIT.aStrangerThatUpdatesItsKeysAndNeverReadsIsClosedOn`, and in `StrangersAndTokensTest`: `aClientDoesNotWaitBehindAllThatStrangersHaveSent`, `strangersHeadsPushOutNoClients…`, `aStrangerIsToldToClose…`.

**Cost.** A burst of new connections is greeted at half the speed. A health checker that keeps its connection is told to make a new one every 30 s.
