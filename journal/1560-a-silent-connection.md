# A silent connection: cut, or only late?

## The problem

A connection through a cut hears nothing, not even a reset, and after a long cut TCP may wait two minutes before it tries again. A connection through a lag of ten minutes is just as silent,
and its patient calls must succeed. From inside one connection the two cannot be told apart.

## Options

| option | verdict |
| --- | --- |
| End a connection after some seconds of silence | Heals a cut, and no call ever succeeds at a longer lag. Argued, not built |
| End it when a call times out | The same, since short and patient calls share a lane. Argued, not built |
| Leave it to its calls, and give new calls a new connection | Right, but a lag of ten minutes keeps 600 connections for each lane. Argued, not built |
| **Keep it, and dial a probe every 2 s. A probe that is answered while the older one is not takes its place** | Chosen: at most two connections for each lane |

The node sends a pulse each second while it owes anything, so a long poll or a slow disk is no silence, and an idle connection costs nothing.

Through a relay on loopback that silences old connections for good, a call succeeded 5.0, 4.1, 4.3, 3.4, 3.2, 2.9 and 4.5 s after the healing.
With ten minutes each way, a patient call succeeded after 1,201 s, on a connection where 1,198 short calls timed out meanwhile, and beside which 509 probes came and went.

What follows from the lag: a TLS handshake has no short deadline. Strangers are bounded by their number, and the address that has the most gives way.
The first draft overlooked that the local cluster's proxy connects to the node at once, so that hundreds of a caller's dropped probes would have waited there as strangers, and pushed out its real connection.
A probe now ends with a reset, and the proxy forgets a connection that is reset before any of its bytes have arrived, as a real network would.

## What a call costs

100 bytes there and 1 KB back, in plaintext on loopback, on a machine whose load was about 100. The figure is both loops' CPU time, in three windows of 1.5 s.

| µs a call | one at a time | 32 at a time |
| --- | --- | --- |
| a flush for each frame | 22.9, 24.6, 24.9 | 14.2, 13.5, 15.9 |
| one flush for each turn of the loop | 25.2, 25.0, 22.8 | 2.4, 2.1, 2.1 |

One timer for each connection, and not one for each call, was not measured by itself. Nor were TLS, Zstd or a native transport.

## Bounds

A request's size is known from its head, which has a checksum of its own, so room is taken before the body is read. An answer's size is not known until it exists.
So a caller that reads no answers is no longer served, and an answer that finds no room becomes a failure. A caller that stalls halfway through a message is ended only when others lack room,
since a lag that begins just then looks the same.
