# Refused only if nothing changed

**How it showed.** `restore-refused-after-changes`: a restore met a missing placement and exited 3, "nothing changed", after it had created other tables.

**Cause.** Any 4xx became exit code 3, whatever the command had done before. So it did in an import's later batches, and in the wait after an order.

**Fix.** A restore checks its placements first, and `--placement` puts the tables elsewhere. After its first change, a refusal ends it with exit code 1, and so it does an import, a creation, and any `--wait`.

**Test.** The case.

**Cost.** A restore to several placements lists them first.
