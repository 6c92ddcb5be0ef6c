# Broken logins used up a node's room

**How it showed.** A variant of `stranger-ends-node-by-cql`, after [0620](0620-a-stranger-ended-a-node-by-cql.md). Without the password, 1,200 connections sent a STARTUP of version 5 that named an unknown compression.
A node of 384 MiB then counted 14 MiB of requests in flight, and never fewer. A PUT of 1 MiB got a 503, and so did the small one behind it, also 15 s after the flood. A STARTUP followed by a reset did the same, more slowly.

**Cause.** Cassandra counts a STARTUP among the bytes that its address, and all clients together, may have in flight. It takes them off only if its answer was sent and the frames could be set up.

**Fix.** `CqlLoginFilter` hangs up on a STARTUP of version 5 that is malformed or names a compression other than LZ4. Until the login it tells Cassandra that each answer was sent. The same flood now leaves the count at 0.

**Test.** `SecureClusterIT.aLoginThatBreaksOffKeepsNoneOfTheClientsRoom`. **Cost.** Such a STARTUP gets no error that says why.
