# What no witness can tell

Two ways remain for a node to vote without its writes, beside the first moment of [0842](0842-a-machine-that-is-resumed-with-its-memory.md). In both, the machine's memory goes back with its disks. They had no test.

| way | test, expected to fail |
| --- | --- |
| a running machine's snapshot after which no witness has heard a greater call: it is from the node's last half second, or they have all lost their disks | `CatchUpSimulationTest.aMachineThatIsResumedIsFoundOutThoughItsSnapshotIsFromItsLastMoment` |
| old volumes in a container that was kept while the node ran in another, if no witness that knows better is in reach | `DiskContinuityMarkerTest.oldVolumesShowInAContainerThatWasKept…` |

**The second has no fix.** All that the node can see is as after a plain kill, and then it must serve beside one other replica, also in a cut (S1, R6).

**The first** has left a trace only on the write's other replica, which does not know who else took it. The option is that a node acknowledges nothing until a witness has heard a greater call.
That puts a round trip into every write, and the witness may be the very replica that is away afterwards, so the argument of 0842 stands even then. It was not built.

In both no row is lost: the other replica has it, and a full repair brings it back.

[1043](1043-a-resumed-machine-that-no-witness-finds-out.md) has the proof for the first, and what it leaves open.
