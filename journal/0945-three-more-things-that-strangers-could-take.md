# Three more things that strangers could take

A running cluster with TLS listens on 7000, 9042 and 9043 (nodes), on 8080 or 8280, and on a UDP port (servers and movers). Each was held against the rule once more: before authentication, a small, fixed amount of memory, time and log.
The nodes' ports are in [0940](0940-handshakes-took-a-nodes-cpu.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After 600 handshakes of TLS 1.2 without a token, a server held 621 sessions | The JDK keeps 20,480 for a day, for clients that ask for no ticket | It keeps 128 | `SecureClusterIT.aServerKeepsFewOfTheSessions…` |
| By reading: pages that strangers ask for and do not read could hold a quarter of the heap, and leave a client a third of its room for large answers | They counted as one more token | They have a room of their own, of a sixty-fourth of the heap | `StrangersAndTokensTest.pagesThatStrangersDoNotRead…` |
| By reading: wrong datagrams could take all the time that the process's thread had to spare | Each was read and compared | After 50 the port rests for 0.1 s | `UdpWakeupChannelTest.readsOnlySoManyWrong…` |

**Cost.** Clients of TLS 1.2 without tickets resume fewer sessions. A flood of datagrams loses wake-ups, which slows the handshakes of moves.

**What held.** Floods from 500 addresses on a server's and a mover's port wrote no log. Meanwhile a request on a new connection from a known address took at most 0.13 s, against about 0.04 s before.
Hellos took under half of a core. 12,000 bare connections a second took 0.76 to 0.86, nearly all of it to accept and close them, which no turn covers.
The bulk port, which speaks only TLS 1.3, kept no session.
