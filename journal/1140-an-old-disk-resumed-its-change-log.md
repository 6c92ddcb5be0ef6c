# An old disk resumed its change log

**How it showed.** An outside tester of the fix of [1131](1131-a-cancel-asked-about-the-primarys-past.md) found it twice over, each in 2 of 2 runs on two sites of one node, with a control that passed.
A node is stopped in good order and its disk is copied. It runs on, and acknowledges 50 writes while the other site is down. It is then put back to the copy, with a reboot.

- `an-old-disk-keeps-its-fill-marks`: the node is a move's source, and the writes were loaded into the mirror. The move is cancelled, and **all 50 are purged**.
- `an-old-target-is-promoted`: the node is a held move's target, and the intact source is down at the promotion. **All 50 are 404.** In one run they still were 20 s after the source had returned.

**Cause.** `ChangeLogFolder` resumed the log of a disk that was stopped in good order, also after a reboot ([0270](0270-a-change-log-that-outlives-a-kill.md)). A log that is unbroken since a mark then shows only that the disk is no older than the mark. `ProofStore` and `RowCarrier` take it to mean that nothing was lost.

By reading, so does the repair. A write that the old disk lacks comes back with the catch-up as a file, which no round pushes, so a third site might not get it while the sites are said to agree.

**Fix.** Only an intact disk continues its log. The port's contract now says that a node which knows a mark has lost no row since. A stop no longer syncs the log.

To keep the disk's id with each mark would have spared the repair after a reboot. But it changes three stored records, and the repair needs the same answer.

**Tests.** Both cases now pass. `ChangeLogCases.aCleanStopKeepsTheLogButNotForACopy…` replaces the test that demanded the old behaviour, and so does one in `NodeChangeLogTest`. An outside tester found that both pass without the fix too, as witnesses find that old disk out, and wrote `aCleanStopKeepsTheLogButNotAcrossAReboot`, which fails without it. `aCommitLogWhosePositionsGoBack…` takes its marks after its last reboot, and before a kill.
The simulator's nodes always kept the contract, so it could not have found this. It now has the fault, in `an-old-target-is-not-promoted-without-its-source` and `a-primary-is-put-back-under-an-unused-mirror`.

**Cost.** A planned reboot, a new container and the upgrade from 555dafc now cost what a loss of power did. None of this was timed.

- The node's shards are repaired in full between the sites, and "sites agree up to" stands still until that ends. Hints do not depend on the log.
- A move or rollback that spans the start compares those shards in full.
- If the node is a replica of a move's target, the promotion needs the source for that comparison. If it is one of the source, a cancel needs the mirror, and gathers it unless every site can vouch by its first disks.
