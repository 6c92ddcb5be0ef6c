# A dry run passed a drain of two nodes that could not be made

**Found by** an outside test. The command then drained one, and was refused for the other.

**Cause.** Each node was checked by itself, and so counted on the other.

**Fix.** A dry run takes the nodes that would be drained first, as `after`. The command rehearses all of them so before it changes any.

**Cost.** Draining several nodes in one command needs a server of this release.

**Test.** `MachinesIT`.
