# The tests and new seeds after the first changes to moves

These ran on f0acf617. After it, only documents and one case in `by-hand/` changed. An outside test's record is in [4380](4380-the-promises-checked-on-the-faster-moves.md).

| check | result |
| --- | --- |
| Every test, as CI runs them | 3,161 passed, none failed, 35 skipped or expected to fail, in 24 minutes |
| Seeds 830000001 to 830002000, with about 17,900 moves | **3 failed,** none with a lost write or a wrong answer. One more had not ended after 14 minutes of the whole run, and was stopped. The run does not say which seed that is, so it may hide a loop |

The failing seeds are open. For none is it settled whether the product or the simulator is wrong, or whether c3ad84e4 has the same fault.

| seed | what it shows |
| --- | --- |
| 830000080 | A site that is being added never joins, after the others have retired each other. It takes all three for retired |
| 830000271 | A catalog replica that has no copy in its site waits for a node of another site, whose connection ends |
| 830001584 | A patch fails after the recovery |

**What a review left open.** It found the [reused facts](4240-a-batch-shares-its-steps.md), which are removed, and one test of ETAs that had been narrowed, whose strict form is back as expected to fail.

- No replica reads a verified piece's rows after their ingest: see [4201](4201-a-fill-is-verified-by-the-verifiers-log.md).
- `ProgressTest.ofAMoveThatOnlyItsNodesHoldBack` has one lane and no huge prefix, so it does not meet the miss that `progress-keeps-step` shows.
- The simulator's operator revives a dead successor whose group's ballots do not settle. No test shows that replacing it ends that wait.
- No test pins the bytes of an order that restores, and the simulator does not check that feeds report a restore's rows.
- An unasked cancel looks for a promotion only at its first step. A failed write of the promotion that lands later could turn it into a rollback. That is by reading, and would lose no data.
- CI rolls from 0.6.0, but not from c3ad84e4. The outside test did that once.
