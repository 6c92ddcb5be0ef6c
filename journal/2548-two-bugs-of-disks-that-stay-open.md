# Two bugs of disks that stay open (K18, K24)

Both were found by the simulator or a review, earlier. Neither got an attempt in code this time.

**The switch onto lost disks (K18).** [2543](2543-two-lost-disks-and-a-silent-replica.md) narrows it: a mirror that shows its loss now hears every replica elsewhere first. But the write may be only in the old copy, and three disks that are put back together show nothing. One more look only moves the moment (0825).
What is left to try: the switch records the target's vector, and servers refuse a quorum that does not cover it until a carry has ended. That changes a move's facts and every read. `AssumptionsTest.aTargetThatGetsOldDisksAtTheMomentOfTheSwitchIsNotReadAlone` is still expected to fail.

**A log that loses its tail before an ingest (K24).** The disk has no proof, so its replica joins, and its vector claims nothing that it lacks. No wrong answer is known to follow from the extra rows. Finding them out needs the tally in a file of its own, synced before each ingest. `LostTailTest` shows the state, and is expected to fail.
