# A request crossed a stopping server's close

**Found by** CI: one request of 15,209 in `rolling-restart-from-0-6-0` got a `ClosedChannelException`.

**Cause.** A stopping server closed its idle connections after a quiet second. The load shuns a server for half a second after each refused connection, so after two refusals its next try came just then, on an idle connection of another of its pools.

**Reproduced** with the real `HttpListener` and `SiteConnections` in one JVM, at 30 requests a second on two servers, one of which stops again and again. The window is the time for which the load's loop does not poll, so it takes a busy loop:

| the load's loop | stops | that exception |
| --- | --- | --- |
| Idle | 2,031 | 0 |
| On one core with four spinning threads, and fewer connections | 3,416 | 0 |
| Stands still for 40 ms after each answer | 2,161 | 0 |
| For 100 ms, with eight connections | 1,916 | **41** |
| The same, with the new load and the old server | 3,506 | 0 |

So the mechanism is real, and gives that very exception. That it was CI's failure is still inferred.

**Fix.** A server leaves idle connections to their clients for the whole 20 s. A mover closes them at once, as it has no clients. Earlier releases cannot be mended, so the load closes its idle connections to a server that has refused a new one. It also reads from a connection that has been idle for half a second before it uses it. It still repeats nothing that it has sent, and the case still allows no failure.

**Cost.** A server whose clients keep idle connections takes 20 s longer to stop.

**Still open.** A client that keeps a connection idle for those 20 s can cross its close. HTTP/1.1 cannot warn it.

**Tests.** `DrainTest.anIdleConnectionOutlastsAnySilence…` and `SiteConnectionsTest`.
