# Keys that were taken and ignored

**How it showed.** By reading, as siblings of case `delete-ignores-idempotency-key`. Pauses and resumes of moves and batches, holds, limits, and the adding and removing of placements took an `Idempotency-Key`.
A late repeat of any of them undoes what an operator has asked for since.

**Cause.** Only writes to documents and new tokens refused the header.

**Fix.** These calls refuse it too, with `400 unsupported-header`. The calls that still take it either keep it, or undo nothing when they are repeated. A repeated request for a repair starts a second one.

**Test.** `OpenApiTest.describesExactlyTheCallsThatAreServed` lists the calls that may take a key.

**Cost.** A client that sent a key with these calls must leave it out. Decant's own clients send none.
