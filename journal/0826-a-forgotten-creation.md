# A site forgot that a new table was ready

**How it showed.** In a random seed, a site promoted a creation during a cut, served the table, and then lost the facts that it alone had. It answered that there was no such table, or that it was not ready, until a mover had promoted it again. No row was lost.
The fault had been aimed at a move of an earlier table of that name. It now leaves a later table alone, and `StoriesTest.aTableWhoseCreationsPromotionIsForgottenIsStillFound` keeps the case, as expected to fail.

**Cause.** The record was on no other site's disks, like a write whose replicas all lose their disks before it has crossed.

**Why the fix for moves does not carry over.** A move has a safe state to fall back to while its promotion spreads: both storages ([0824](0824-a-forgotten-promotion-and-a-dead-destination.md)). A creation has none.
If servers waited for a second fact, written once the first has spread, the site could lose that one instead, with the same answer. No fact that a site writes for itself is on another site's disks when it first shows.

**What is left to try.** Servers could serve a new table only on *another* site's confirmation of its promotion, or answer 503 and not 404 while a creation is under way. The first makes a table's readiness depend on a further round of every creation, and the second changes the API. The second has since been built, and the fault given back ([0830](0830-a-served-table-was-not-found.md)).
