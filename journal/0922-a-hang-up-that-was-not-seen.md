# A hang-up that was not seen

**How it showed.** [0640](0640-all-tries-of-a-write-have-one-version.md) drops a plain write whose connection has closed. On real processes, with TLS, a server was paused before it read a write, or while it read the key's version.
The client then ended its connection, and wrote the key again through another server. Each cell below is so many later writes undone:

| the client | before | now |
| --- | --- | --- |
| closed, aborted, half-closed or reset, after a put, a delete, a put of 900 kB or a batch | 3 of 96 | 0 |
| the same, with two more requests pipelined behind the write | 24 of 24 | 0 |
| ended TLS, and kept the socket open for the server's goodbye | 30 of 30 | 3, all behind pipelined requests |
| was behind a proxy that kept its own connection open | 30 of 30 | 30 |

**Cause.** The server asked its loop, after one more poll. But the loop reads nothing behind a pipelined request, needs one poll for the end of TLS and another for the socket's, and took only the second for a hang-up.
It also looked only once, and not at all for a reserved write, whose whole call may have been given up.

**Fix.** It asks the kernel, which knows of a socket's end whatever is still unread, and TLS. It does so just before each time that a row is sent to storage, for every put and delete.
The end of TLS is only bytes to the kernel, so with TLS the loop still polls once more first. Without that, 8 of those 30 were undone.

**Tests.** `HttpListenerTest.aHandlerLearnsOfAHangUpBehindPipelinedRequests` and `…OfTheEndOfTls…`; `DocumentWritesTest.aPlainWriteIsNotSentAgain…` and `aReservedWriteWhoseCallWasGivenUp…`.

**Cost.** A system call for each write. The turn of the loop is now only for TLS, but there for reserved writes too. Servers and movers now load JNA, as nodes do, and read one private field of the JDK; they did not start without either until [0930](0930-a-server-did-not-start-without-native-code.md).
A client that half-closes and then waits has its write dropped, as before.

## What is left

Say that a client gives up at time G, and then writes again. A try is sent to storage only if no hang-up had reached the server's machine at some moment L, and its version was chosen before L.

**If L is after G,** the hang-up was held up: in a proxy, in the network, or behind more pipelined bytes than the socket takes. An end of TLS that lies unread behind pipelined requests, on a socket that stays open, counts as held up too: to find it the server would have to keep all of them in memory. [0931](0931-an-end-of-tls-behind-pipelined-requests.md) does so up to 32 KiB.
No server can mend the rest. Take two runs. In one, client A sends a put, which is held up;
A gives up, retries, and writes a later value; the put then arrives. In the other, A does the same but its first put is lost, and at that last moment client B sends the same bytes as a new put, and waits. The servers get the same bytes at the same
times in both. The API requires that B's put goes above all that was acknowledged before it, so A's does too. Only something in the request can tell the runs apart, and that is what a reservation is.
Expected to fail: `DocumentWritesTest.aPlainTryThatWasHeldUpWithItsHangUp…`.

**If L is before G,** the row may still be on its way when the later write reads the key. That write goes above it if its server's clock is past the row's version. It need not be if the first server's clock is ahead by more than the time between
the two, or if both count up from a version that is ahead of their clocks. A retry with a reservation is safe even then, since it stores that same version before the call ends. For any other, the second server
cannot know the version: no message has left the first since it chose it, and a pause may last for any time.
Expected to fail: `DocumentWritesTest.aPlainTryThatWasHeldUpBehindAFastClock…`.

| option, none of them built | why not |
| --- | --- |
| Drop every write that has waited through a pause of its server | A pause that is shorter than the bound, or one in the proxy, does the same harm. And clients that still wait would fail, which the demo shows that they do not |
| Versions count up from the key's, with no clock | After a retry the later write would win. But of two sites' crossing writes the one with more updates would win, and not the later |
| Each server takes the fastest clock of its site | It narrows the second case only. One wrong clock would then make all of a site's writes beat the other sites' |
| Store the version first, then look, then store the document | The second server could know. But every write would be two durable ones, and every key would need a second cell that moves and repairs carry. Tried in [0933](0933-noting-a-version-before-its-row.md) |
