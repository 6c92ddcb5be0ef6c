# How movers and servers hear of a change

**Problem.** A small move is three rounds between sites and two handshakes. By polling alone, each round waits for a
poll of the table's facts and each handshake for the slowest server's next heartbeat, up to 500 ms. Polling faster costs
a read for each active table, and a batch has thousands.

| between sites | for | against |
| --- | --- | --- |
| poll each active table's facts | nothing new | cost grows with the batch: 256 tables every 20 ms is 12,800 reads/s a mover |
| movers call each other | one hop | a second network between sites, with its own addresses, TLS and firewall rules |
| **a `news` sheet** (chosen) | one read a poll however many tables move; rides on the store's replication, so it is cut exactly when the facts are | up to one poll of delay: 20 ms when busy, 100 ms when idle |

Each process keeps one line with the tables that it wrote facts about in the last second. News may be lost. A waiting
table is also looked at on a timer, the agenda is read every 10 s, and the whole catalog is scanned slowly.

**Inside a site** a mover rings each server's doorbell, a UDP datagram, after an announcement. Having servers poll the
bulletin fast instead would cost 600 servers 20 reads a second each through a whole batch. A ring carries nothing that is
acted on: the server just runs its next round early.

**The bulletin's head is its latest entry.** A server that keeps up reads one partition and finds the tables there.

**What was left out of the first design**, each because no server or mover goes by it:

- MIRRORING, EXPIRED and PURGED have no handshake. They change neither the live set nor the mirrors. The expiry still
  writes and then looks again, which is what settles its race with a cancel.
- CONSISTENT is written only for a held move.
- A creation starts at COPIED and ends at PROMOTED, unless it outranks a racing creation whose storage must be retired.
  That is 2 confirmations a site instead of 7.
- A confirmation does not repeat its order, and counts for nothing until the order is known.
