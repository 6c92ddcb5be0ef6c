# A diff disagreed with an import, and did not say why

**Found by** an outside test. A file had one key twice. `doc import --if-absent` stored the first record, and `doc diff` expected the last.

**Cause.** A backfill cannot replace another, so the two cannot agree.

**Fix.** The key still counts as different, since the table has the older record. The diff says how many keys differ only for that reason.

**Test.** `MigrationIT.aDiffSaysWhenAKeyDiffersOnlyBecauseItsFileRepeatsIt`.
