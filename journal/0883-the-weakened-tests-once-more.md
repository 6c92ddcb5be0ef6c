# The weakened tests, once more

[0495](0495-the-last-check-again.md) and [0290](0290-checking-the-new-lifecycle.md) named five. This is how each stands.

**`theRepairAfterACutBeginsWithNoBurst`** is as strict as it was. The form on real nodes ([0589](0589-the-pace-of-a-repair-after-a-cut-is-tested-again.md)) bounds only an average, in which the time for reading hides a burst.
The pacing of a push's writes is now a class, `PacedWrites`, and its test bounds *every* second at the old 400 rows, with the real budget at 1% of two cores. The thread's own work is not charged there, so it is as sharp on any machine.
It failed with the charge for each row removed, with that charge halved, and with a rest that earns half a second of credit. The test on real nodes stays, for the wiring.

**Failed requests to the table of mixed sizes** now count against each scenario's limits. Its failures are added to every sample, and neither its successes nor its latencies, so no limit has become easier.
Its load still raises the "normal" latency of `rush` and `paused-node`. Taking it away would change their workload.

**The short `stranded-no-hints`** and **`aMoveCarriesAStrandedWrite…`** were restored in [0505](0505-two-tests-of-stranded-writes.md). The second is now two tests, one for the deadline during a load and one for the move's own carrying.
No test can demand both at once, since a move no longer settles beside its load.

**The four tests of fairness** have successors ([0608](0608-holds-in-the-simulator-and-tests-of-fairness.md)), and two of those still state less. The old two tested that a mover ranks tables by size under an operator's cap.
That ranking went with 47d3693f, and no document promises it. It decides only which of two capped moves ends first, so it was not built again.
