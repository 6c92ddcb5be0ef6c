# The hold command never worked

**How it showed.** An outside tester found it, in the case `hold-command-always-fails`. `decant background hold`, `set --finish-within` and the Java client's calls for them failed before they sent anything.

**Cause.** They gave a `Duration` to a JSON mapper that cannot write one. Only the HTTP calls had tests.

**Fix.** They spell it, as the other calls do.

**Test.** `DecantClientTest.spellsTheDurationsOfBackgroundWork`, which failed before.

**Cost.** None.
