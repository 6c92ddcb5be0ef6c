# A returning process refused a new placement

**Found by** an outside test. A server that had been isolated while a placement was added answered `400 unknown-placement` for some seconds, and that idempotency key then stayed refused. A mover refused a batch's lines for good.

**Cause.** Only an acceptance looked at the placements again. A refusal went by the last poll, however old.

**Fix.** A creation, a move, a plan's check and a placement's removal look again before they refuse a name.

A second outside test found a hole: a name that had gone to another ring meanwhile was still refused for good. That call now gets `503`, and its repeat finds the new placement.

**Cost.** One read of the catalog for such a refusal, which callers share.

**Test.** The story `a-server-returns-after-a-placement-was-added`, whose calls were refused before.
