# A restore's dry run could create a table

**How it showed.** An outside tester found it by reading. To learn whether a table that is there is its own, a restore repeats each creation that its log has.
If that creation had never arrived, and the table was deleted just then, the repeat created one: in a dry run, or before the operator had agreed.

**Cause.** The question was a command.

**Fix.** A creation takes `id`, like a deletion. With it nothing is created, and the call gets 404 unless that table is there. The restore asks so.

**Tests.** `ExitCodesTest.aDryRunOfARestoreAsksOnly…`, which failed without the fix, and `LateCommandsTest.aCreationThatNamesATable…`.

**Cost.** One more query parameter. A server without it refuses a restore that goes on; 555dafc refuses any, for its `versionFloor`.
