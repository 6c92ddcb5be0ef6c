# An empty prefix gave a token for all tables

**How it showed.** An outside tester noted that `token create --prefix "$UNSET"` gives a token for all tables.

**Cause.** Every name starts with the empty text.

**Fix.** The command refuses it as bad usage. Over HTTP an empty prefix means all tables, as before.

**Test.** `ExitCodesTest.anEmptyPrefixGivesNoTokenForAllTables`. It failed without the fix.

**Cost.** A script that means all tables must leave the option out.
