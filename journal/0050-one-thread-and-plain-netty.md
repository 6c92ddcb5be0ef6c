# One thread, and plain Netty

**Problem.** A get may cost a server 80 µs, 600 servers run five to a 2-core machine, and a rolling restart must fail no request.

| question | options | choice |
| --- | --- | --- |
| How many threads does a request cross? | HTTP, protocol and driver each on their own; one loop for all | One. The driver is lent the protocol's loop for its sockets. Core needs no locks, and a server scales by being many |
| Which HTTP server? | Vert.x; Netty's codec alone | Netty. Vert.x 4 closes a server's port and its connections in one call, and draining needs the port closed first: a refused connection is known to have changed nothing, and a reset one is not. Decided from its API; no Vert.x version was built |
| How is a document checked? | Jackson on the bytes; a checker of our own; Jackson on a Latin-1 view, with UTF-8 checked apart | The last. Jackson's byte parser guesses encodings, skips a byte order mark and keeps field names in a shared table. The view also gives byte offsets, so a batch's documents are cut out and never rewritten |
| Big bodies? | on the loop; on another thread | Over 32 KiB on another thread, so that a row of 16 MiB batches cannot delay a heartbeat |
| A batch of 1,000 gets of 1 MiB? | refuse it; hold it; stream it | Stream it, in waves of different keys. Each op then has the status of the single call, as the API says |
| Idle connections? | a timeout; close only to make room | Only to make room. A timeout can cross a request on its way, and the client cannot tell what became of it |

**What it costs** is in [0052](0052-what-a-request-costs.md).

**Wrong guesses.**

- That Jackson takes any JSON once its limits on depth, numbers and names are lifted. It refuses half of a surrogate pair in a field name. We left that, and say so.
- That a stopping server should send `Connection: close` from the first moment. Clients then reconnect for every request, and one that is in the accept queue when the port closes is reset. Found by reading, not by a test; the port now closes first.
- That a refusal can be sent at once and the socket closed. Many clients send the whole body before they listen, so the body is read and thrown away first.
