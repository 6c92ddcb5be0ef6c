# A hold stopped a rebuilding

**Found by** an outside test: `a-hold-stops-a-rebuild`.

**Cause.** On a disk that is over half full, a replica must carry from its folder in `aside/` before it copies a neighbour. That had the priority of repairs, which a hold stops.

**Fix.** While the replica does not vote, or the folder crowds its disk, the carry has the priority of handovers. The budget still paces it.

**Cost.** That work goes on in a hold, as other catching up does.

**Test.** The story `a-hold-does-not-stop-making-room-for-a-rebuild` failed before.
