# The move protocol

**Problem.** EmoDB, the best-known system of this family, orders its steps with a ZooKeeper lock, takes "consistent everywhere" from timers and
a count of hints, and skips a server that has dropped out of ZooKeeper. We may use no consensus service, and must promise more.

| question | options | choice |
| --- | --- | --- |
| Which promotion wins? | the time of each attempt; the rank of its order | The order's rank, which ends in a time-ordered id. With the attempt's time, a retry from a mover that was paused outranks a later move |
| Is the copy everywhere? | wait for hints to drain; copy at a quorum of every site; each site sweeps its own | Each site sweeps. Hints are lost with their node and did not drain after a cut; a quorum of every site times out under lag |
| A server that does not answer? | wait for ever; skip it; leases | Leases, checked after the storage call. A fence inside each partition would need no clock at all, for one more read a write: not tried yet |
| Cancel against expiry? | a lock; write, then look again | Write, then look again, in every site |
| Must a mirror write succeed? | always; only from COPIED | Only from COPIED. The sweep makes up what was missed |
| A skewed clock? | bound the skew; read the version first | Read it first, for about 0.4 ms of CPU a write |

**Checked by** `docs/protocol-model.js` (in commit 3357d35, and since deleted) (each rule's removal breaks it) and a separate exhaustive search of the order logic at small bounds. Neither covers the roster and bulletin.

**Wrong guesses.**

- That a sweep must read every storage that *might* have been promoted, with a handshake of its own at CONSISTENT. Removing it broke nothing: a site's servers know no more than its quorum does.
- That a server must drain old requests before it confirms. Checking the view after the call is as safe, and simpler.
- That a clean model run meant much. At first three rules could be removed unnoticed; one of them shows only when a read and its read repair are separate steps.
- That a void order's replacement could take the next rank. It then undid an operator's later move.
- That a creation could skip COPIED. Two racing creations lost writes; the random model missed it, and the exhaustive search found it.
- That a request surfacing after 10 minutes could be voided. That compares clocks, and voids good requests.
