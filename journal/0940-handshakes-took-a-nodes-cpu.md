# Handshakes took a node's CPU

**How it showed.** A flood of TLS hellos on a storage node's ports took 1.2 to 2.2 cores ([0713](0713-attacking-the-ports-and-tokens.md)), and nothing bounded that.

**Cause.** Each stranger's handshake was computed at once: on a thread of its own on the bulk port, and on any of Cassandra's event loops on the other two. The bulk port did not bound a stranger's bytes below TLS either.

**Fix.** Each port has a `StrangerGate`. An accepted connection gets no thread and no TLS engine until it is admitted, and its bytes are passed on only in its turns, of which eight run at once.
A turn is charged the CPU that its thread used, to a budget that grows by a quarter of a core. A connection that authenticates gets it all back, so without a flood nobody waits for the budget.
That answers what 0713 feared for a mover's burst. Addresses that have authenticated before have a budget of their own, and `StrangerRoom` spares them when the port is full. Servers and movers now do the same for such addresses.

| flood from one process, on a node of 384 MiB | CQL | between nodes | bulk |
| --- | --- | --- | --- |
| 300 connections that each wait for the answer to a hello | 0.47 cores | 0.45 | 0.79 |
| 10,000 hellos a second from 500 addresses | 0.82 | 0.77 | 0.80 |
| 10,000 to 14,000 bare connections a second | 0.78 | 0.76 | 0.99 |

What exceeds the budget is the one thread that accepts and closes connections. To slow it would fill the kernel's backlog, which drops everybody's connections alike.

**Tests.** `WireTest.onlyAFewStrangersHandshakesAreComputedAtOnce`, which was expected to fail. `StrangerGateTest`. `StrangersAndTokensTest.aNewConnectionOfAKnownAddress…`.

**What no port can do.** Until a handshake has been computed, a rightful hello differs from a flood's only in its address. So any bound on handshakes is shared between a flood and the new connections from its own address,
or from any unknown address if the flood has many. Those with the flood's address that have authenticated are not touched. A node serves the newest of an address first, since its callers give up after seconds and try again.
A server keeps to their order, since its clients wait: that is the delay of up to 10 s in 0713. To lift it, a client would have to prove something before TLS, which no HTTP or CQL client does.

Under a flood of 100 connections on each of CQL and bulk from their own address, a server and a mover were restarted, a table moved in 11 s, and none of 3,648 requests failed.

**Cost.** Under a flood from its own address a peer's new connection may fail, where it used to be slow. A handshake takes one more hop between threads. Neither was measured.
