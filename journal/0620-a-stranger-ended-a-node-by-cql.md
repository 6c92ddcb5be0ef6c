# A stranger ended a node by CQL

**How it showed.** `stranger-ends-node-by-cql`: without the password, a compressed message of 63 bytes that claims 2 GiB ended a storage node. So did OPTIONS whose
answers were never read, and large messages that never end. By the code, bad handshakes on port 7000 each wrote a stack trace to the log, and 2,048 silent connections shut the bulk port.

**Cause.** Cassandra inflates, buffers and answers before it has seen a password, and bounds neither the number of such connections nor their time. The bulk port refused newcomers when it was full.

**Fix.** `PortGuard` reaches every connection that Cassandra accepts, through Netty's extension point. Below TLS, `StrangerLimits` gives it 16 KiB, a deadline, and a place among 1,024.
Above TLS, `CqlLoginFilter` passes only 8 whole, small, uncompressed messages of a login, and keeps errors from Cassandra, which remembers the text of each for good. Both leave the pipeline at the login.
`PortLogLimit` holds the ports' loggers to 5 lines a minute each. `Strangers` decides who goes when a port is full: the oldest of the address with the most. The bulk port uses it too, for up to 512.

A fresh attack then still ended a node of 384 MiB by port 7000, with some 3,000 unfinished handshakes a second: Cassandra's timer kept each closed connection for 30 s. It is now cancelled at the close.
The same attack found that Cassandra remembers each wrong checksum of a frame, so the filter checks those, and that an unknown compression was logged by a logger that had no limit.

**Tests.** `SecureClusterIT.strangersGetLittleOfANodesPorts` and `aNodeKeepsNothingOfStrangersThatHaveLeft`, `WireTest.strangersThatSayNothingShutNobodyOut`, `StrangersTest`.

**Cost.** A client of a ring with a password cannot use compression; Decant's own never did. Errors on rightful clients' connections share the limit on the log. One more back door: `Pipelines`.
Not bounded: the CPU that a flood of TLS handshakes takes of a node.
