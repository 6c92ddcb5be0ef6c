# An end of TLS behind pipelined requests

**How it showed.** As the three writes that [0922](0922-a-hang-up-that-was-not-seen.md) still saw undone. The client pipelined requests behind a write, ended TLS, and kept its socket open.

**Cause.** To the kernel that end is only bytes, and the loop reads nothing behind a request that waits.

**Fix.** Before a write is sent on, the loop reads until the socket is empty, 32 KiB of requests wait undecoded, or it has polled 16 times. An end that lies further back still counts as held up.

**Test.** `HttpListenerTest.aHandlerLearnsOfTheEndOfTlsThoughTheSocketStaysOpen`, now with pipelined requests, which must all be answered if the client stays. It was not run again on real processes.

**Cost.** Up to 32 KiB more for the connection of a writer that pipelines.
