# A placement that no file named was not repaired

**How it showed.** An outside tester of the operator's tools changed `hot: main` to `hot: big` in a topology. Its tables were still served from `hot@main`. One site's node missed 200 writes and never got them,
while `decant status` and `site retire --dry-run` said that the sites agreed on a later time. The placement was not listed, and could not be drained.

**Cause.** Repair and the agreement went by the placements of the process's file and those that operators had added or removed. A configured one was on no record.

**Fix.** It was on one: each site's part of the agreement has the placement in its key, since 555dafc. Every process reads those, and counts a placement that has a time there, and that nothing else names, as closed.
So an edit that was made before this release is covered too, which storing the configured placements from now on would not do. Parts without a time do not count: a placement whose keyspace was never made has them.
Movers turn no order away from such a placement, since their own file may be the older one. The status of a name is the earliest of all placements that have it. `hot@hot` now names the placement `hot` on the ring `hot` alone.

**Test.** `UnnamedPlacementTest`. Its cases of repair and of draining fail without the fix; the other two guard what the fix could have broken.

**Cost.** One small catalog read in 5 s for each process. A placement that was dropped with its ring is repaired like a removed one, by a walk of the catalog with 30 s of rest, and `replicatedUpTo` is older by that much.
A placement that is dropped before any site has ended one round of repair on it is not noticed. [1094](1094-a-dead-node-hid-a-placement.md) narrows that.
