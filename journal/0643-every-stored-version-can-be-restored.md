# Every stored version can be restored

**How it showed.** `greatest-version-spoils-backups`: a restore op gave the greatest version that was accepted, and a put went above it. Every later backup then failed in its restore, for all tables after that one.

**Cause.** Restores had a limit, and puts had none. Any other limit would have done the same.

**Fix.** One limit, `Version.GREATEST_MICROS`, holds for all that is stored, and a table's [version floor](0641-a-restored-table-has-a-version-floor.md) may be anything up to it. A restore op may reach its table's floor.
Elsewhere it may go only a quarter as far, as before, so a key always has room. Only a table that is created on purpose with the greatest floor refuses puts, with `409 no-greater-version`.

**Test.** `RestoreIT.aVersionAboveTheGreatest…` backs up and restores such a key.

**Cost.** None.
