# An old disk resumed its change log

**This is open.** No fix has been tried yet.

**How it showed.** An outside tester of the fix of [1131](1131-a-cancel-asked-about-the-primarys-past.md) found it twice over, each in 2 of 2 runs on two sites of one node, with a control that passed.
A node is stopped in good order and its disk is copied. It runs on, and acknowledges 50 writes while the other site is down. It is then put back to the copy, with a reboot.

- `an-old-disk-keeps-its-fill-marks`: the node is a move's source, and the writes were loaded into the mirror. The move is cancelled, and **all 50 are purged**.
- `an-old-target-is-promoted`: the node is a held move's target, and the intact source is down at the promotion. **All 50 are 404.** In one run they still were 20 s after the source had returned.

**Cause,** by reading. `ChangeLogFolder` resumes the log of a disk that was stopped in good order, also after a reboot. A log that is unbroken since a mark then shows only that the disk is no older than the mark. `ProofStore` and `RowCarrier` take it to mean that nothing was lost.

**To try.** Resume no log after a reboot, which costs full passes then, or keep the disk's id with each mark.

**Tests.** Both cases are in `by-hand/`, marked as expected to fail.
