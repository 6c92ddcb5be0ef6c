# A burst of connections lost requests

**How it showed.** One run of `upgrade-from-last` with TLS had 129 closed connections ([0745](0745-attacking-reservations-restores-and-the-upgrade.md)), all while the servers were those of 555dafc, and 105 before any restart.
`new-credentials` once had 777 ([0293](0293-the-last-check.md)). Both times requests took 10 s and more, and then the load opens a connection for each new one, up to 2,048 or 4,096 for a server.
The logs of those runs are gone, so the cause was looked for with a burst of TLS connections, each of which sends one request, to a server of 256 MiB. That has room for 1,980.

| server | connections | answered | closed in the handshake | closed after sending the request |
| --- | --- | --- | --- | --- |
| 555dafc | 1,900 | 1,731 | 0 | 169, all after 11.9 s |
| 555dafc | 2,600 | 1,045 | 620 | 935, all after 15.9 s |
| ec9d096c's listener | 2,600 | 1,980 | 614 | 6, as the room filled |
| with the fix, and room for 1,485 | 2,000 | 1,485 | 515 | 0 |

**Causes.** In TLS 1.3 a client sends its request before the server has seen the end of the handshake. A close from then on is a request with an unknown outcome, where an earlier one is only a reason to try another server.

1. 555dafc gave a handshake 10 s, and counted its own backlog in them. [0711](0711-a-burst-of-clients-was-turned-away.md) had ended that, unaware. It is what the upgrade met, as far as can be told: neither a drain nor a bound of the new nodes had a part, as only old servers closed connections.
2. A full server closed its oldest stranger, which in a burst is the one that is furthest along.
3. With few strangers it closed the longest idle client, though under load that one has been answered just now and is about to be used.

A second run of that upgrade with TLS, on a machine with a load of about 290, agrees. 1,196 connections were closed before the first restart, when every process was of 555dafc and requests took 12 s.
While the nodes, the movers and the servers changed, none of 53,883 requests failed.

**Fix.** When the room is full the largest group of strangers pays (`StrangerRoom`), which in a burst is those whose hello has had no answer. A client is closed only after a second of idleness.
Once clients have seven eighths of the room, each answer says that its connection closes.

**Tests.** `StrangersAndTokensTest.aCrowdOfNewConnectionsDoesNotPushOut…` and `clientsThatFillTheRoomAreToldToClose`.

**Cost.** A server keeps an eighth fewer lasting connections. Servers of 555dafc have cause 1 until they are upgraded. The close of a connection that has been idle for a second can still cross a request, as any in HTTP can.
