# The console sent no idempotency key

**How it showed.** An outside tester of the clients read it: `docs/api.md` says that Decant's own clients guard their commands, and the console's start and cancel had no `Idempotency-Key`. A start that arrived late, or was confirmed again after "It may still take effect", could order a second move.

**Fix.** A dialog draws one key, and all its tries of a start or a cancel carry it.

**Test.** `ConsoleIT.aStartWhoseAnswerWasLostIsRepeatedAsTheSameOneAndACancelHasAKey`. With the header taken out by hand, it fails.

**Cost.** If a start took effect unseen, the same dialog with other values gets `409 idempotency-key-reused`.
