# Servers answer handshakes directly

**The problem.** Each announcement made every server of the site read the logs and write its heartbeat. With 150 servers and two movers, that was 18 calls to the catalog for each move of a batch of 600, in the simulator. Movers spaced their announcements by over a second to bear it.

**The choice.** The mover stores the announcement as before, and then sends it to each server in a datagram. A server that has the one before applies it and answers the same way. The servers' calls fell from 18 a move to 3. The spacing of announcements now grows a sixteenth as fast with the servers. Ten real servers answered in 20 to 38 ms.

An answer says just what a heartbeat's `applied` says, so the handshake's argument stands: the registry is still read after the announcement, and a silent server is still outwaited. An answer renews no lease.

| option | why not |
| --- | --- |
| The wake-up stays empty, and only the answer is direct | Every server still reads the log. It remains as the way for a list of tables that fits no packet, and after a lost note |
| Sign with the wake-up's secret | That travels in the clear, and a forged answer would end a handshake early |
| Sign with a key from the registry | This was built first ("Let the servers of a large site answer handshakes directly"). It showed tables' names on a network where all else has TLS, so notes are now sealed with AES-GCM |
| Use it in every site | A few heartbeats cost the catalog little. It begins at nine servers, and half of the simulator's seeds use it from one |

A server also reloaded, unasked, every announced table that it had ever cached. It now does so only for those that it has used in the last minute.

**What is left.** A site whose servers all start with empty caches still loads each view by itself. Pages of views that a mover keeps would end that, and are not built. The existing `summaries` cannot stand in for them: a site may have a move's facts before its row in the index of open orders.
