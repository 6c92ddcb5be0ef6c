# A paused node blocked a load

**How it showed.** Case `paused-node-blocks-a-load`: with one node of three paused, a move stood still, by the code for 10 minutes.

**Cause.** A socket's timeout holds only for reads. A node that sent a file's offer or a small load's rows to a paused neighbour, on a connection that it had kept, blocked in the write once the socket was full.
Meanwhile it went on telling the mover that it was at work.

**Fix.** Every caller writes through `TimedOutput`, which closes the socket once the callee has taken nothing for 2 s. The time begins anew with each 64 KiB, so a slow link is not cut, and it is counted in looks, so a pause of the caller is not held against the callee.
The callee's answers had a deadline already.

**Test.** `WireTest.aCalleeThatStopsReading…`. The case said ok, with moves of about 20 s beside the paused node.

**Cost.** A timer for each call of over 8 KiB.
