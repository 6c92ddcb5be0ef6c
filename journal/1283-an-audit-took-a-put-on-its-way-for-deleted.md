# An audit took a put on its way for a deleted one

**How it showed.** The scenario `site-crash` failed on 9fc6c3a0, with one `READ_WENT_BACK`: a scan in the east left a key out, and the next one showed it.

**Cause.** The test was wrong. The key had been deleted, and the west acknowledged a put of it 13 ms before the audit began, so the east rightly lacked it. An audit should then be repeated, for up to its limit.
But a delete had gone unanswered a minute before, and that excuses any 404. So the audit passed, and the record said that the sites had settled by its start. The put's arrival then looked like a deleted document's return.

**Fix.** An audit is also repeated while one site shows an acknowledged put, and another a 404. The limit and every rule of the checker are unchanged.

**Test.** `CheckerTest.anAuditDoesNotTakeAPutThatIsOnItsWay…`, which also shows the old verdict.

Its reviewer saw that such a difference passed in silence if it outlasted the limit. That now fails the run.
