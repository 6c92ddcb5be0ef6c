# One reservation took two writes

**Found by** an outside test. It had been an assumption.

**How it showed.** A client sent two puts with one reservation that had no digest. Both got 200, and about half of the second ones were never seen.

**The cause.** Both had one timestamp, and nothing recorded the reservation's use.

| option | what it costs |
| --- | --- |
| Require the digest | It breaks every client of 0.6.0, and every script |
| Give such a write a round | Those clients' writes all go through the catalog's ring |
| **The row's tag begins with the reservation's random bytes, and such a write reads the row first** | One more read for a plain write whose reservation has no digest |

**The fix** is the last, from format level 7. The second write gets `409 reservation-reused`. Two that are sent at once can still both pass, and so can one that comes after a later write, but then some serial order explains every answer. Where writes take rounds, the rulings refuse all of them.

**The test** is in `DocumentWritesTest`, which used to assert that both take effect.
