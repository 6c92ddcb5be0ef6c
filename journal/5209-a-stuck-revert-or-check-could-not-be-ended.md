# A stuck revert or check could not be ended

**Found by** two outside tests. With one object that the store would not give, a revert blocked every other of its table, and rolled the table back whenever the object returned. A check held up all others of its backup.

**Cause.** Nothing but success or damage ended them, and checks ran one at a time.

**Fix.** Both can be cancelled, from any site. A run looks every 2 s whether its job is over, and then ends whatever it waits for. So does a restore whose table is deleted. They name the object that they wait for, and a mover runs 32 checks side by side.

**Cost.** A read of the catalog every 2 s for each running job.

**Test.** `JobsTest.workThatCannotReadAnObjectNamesItHoldsUpNoOtherAndCanBeEnded` and `aRevertInACutSaysWhatItWaitsForAndCanBeCancelled`.
