# A deletion claimed another call's success

**Found by** a review ([3416](3416-costs-runs-and-leads.md)). A try got no answer, and the next one got 404, as another call had deleted the table with `retain` 0. `table delete` said that the documents were retained for 24 hours.

**Cause.** The Java client took any 404 after an unanswered try for its own work.

**Fix.** It sends an idempotency key, so the server answers a repeat as it did the first try. A 404 is a failure again.

**Cost.** A lasting row of the catalog for each deletion's key.

**Test.** `DecantClientTest.aDeleteNamesItsTableById…` failed before. It replaces a test that asked for the wrong answer.
