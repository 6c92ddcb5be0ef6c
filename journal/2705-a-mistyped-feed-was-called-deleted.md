# A mistyped feed was called deleted

An outside test deleted `serach`, was told "Deleted feed serach.", and the real feed went on holding up erasures.

**Cause.** The call is harmless to repeat, so it answers 200 for any name, and the command looked nothing up.

**Fix.** The command looks the feed up first, as those for tables, tokens and placements do.

**Cost.** A second deletion exits with 3.

**Test.** Without the fix this fails: `CommandLineIT.aFeedThatIsNotThereIsNotCalledDeleted`.
