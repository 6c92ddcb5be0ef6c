# A restore that is run again checks

**How it showed.** `restore-again-restores-nothing`: after a finished restore its table was emptied. The same command wrote nothing, said "Restored" and exited 0.

**Cause.** A finished restore looked like one that had stopped after its last part.

**Fix.** A restore notes its end. Run again after that, it compares each table's keys and versions with the backup's. It exits 0 if they are the same, as for a command that was
killed just before it could say so, and otherwise refuses.

**Test.** `RestoreIT.aRepeatAfterTheEnd…` has both outcomes.

**Cost.** Such a repeat scans the tables.
