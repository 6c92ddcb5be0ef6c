# `node give-up` took a removed node as a spare

**Found by** the simulator ([2220](2220-the-tail-of-failing-seeds.md)).

**Cause.** Without the catalog's quorum, the command went by what each node said of itself. One that was removed while it was off did not know. It stopped voting once the catalog could tell it, and two such nodes took the quorum away again.

**Fix.** The command asks each replica of the shared catalog by itself, in every site. A removal is for good, so one replica's word will do.

**Cost.** It waits up to 5 s more for the silent ones. If no replica in reach votes, it knows no more than before, and has to be run a second time.

**Test.** The story `a-give-up-takes-no-removed-node-as-a-spare`, which failed before.
