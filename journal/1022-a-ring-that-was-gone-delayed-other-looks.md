# A ring that was gone delayed the looks at others

**How it showed.** A reader of [0971](0971-a-failed-look-was-the-last.md) suspected it, and the simulator showed it. With 600 purged storages on a dead ring, a late write to a purged storage of a healthy ring was still on its disks after its look was due.
That was so whether or not the dead ring's placement had been removed. It cost space, and no read reaches such rows.

**Cause.** A mover took all looks that were due one after another, and each at the dead ring waited for its failure. The notes of missed purges waited behind them, and those of a removed placement took a failed call each too.

**Fix.** Each placement's looks go on by themselves, and the poll waits for none. A node of a removed placement that does not answer costs one call in each walk through the notes, as any other does.

**Test.** `MissedPurgeTest.aRingThatIsGoneDelaysNoLookAtAnother`, both of whose runs failed before.

**Cost.** A mover takes one look at a time in each placement, and not one in all. A poll reads all entries that are due, and not only 256.
