# A pause in a read hid a setback

**How it showed.** An outside tester saw both by reading.

- `SetbackDetector` took its offset from the time after a read. A process that was paused there lowered it by the pause, and would miss as much of a later setback of its site's clocks.
- A mover's gauge of "sites agree up to" came from a clock of its own that never watched, and so lacked a setback that was seen and not yet noted.

**Fix.** The offset stays as it was if the times before and after the read allow that. The gauge uses the clock that the mover's repairs watch.

**Test.** `SetbackDetectorTest.aPauseAfterARead…`. The gauge's wiring has no test of its own.

**Cost.** None.
