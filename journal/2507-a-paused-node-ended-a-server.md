# A paused node ended a server

**Found by** an outside test. Four clients put documents of 1 MiB, one node was paused, and the server ran out of heap within seconds.

**Cause.** The call to the third replica stays open for 5 s after the write is answered. Its bytes were counted, but it also kept its poll, and so the rows and the answers. And G1 gives each such array two regions.

**Fix.** An open call lets go of its poll once that has ended. The queue counts a large request as the regions that it takes.

**Cost.** A server queues about half as many requests of just over 1 MiB.

**Tests.** `QuorumsTest.theCallToASilentReplicaKeepsNoRowOfAWriteThatIsDone`, which fails without the fix, and the case `paused-node-ends-a-server`.
