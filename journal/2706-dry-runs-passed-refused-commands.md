# Dry runs passed commands that are refused

An outside test found two: `doc put --if-absent` of a document that is there, and `move start --retain 99999d`. A review of the other verbs brought that to 26 commands.

**Cause.** Most dry runs only printed their sentence.

**Fix.** `RequestRules` runs the routes' own checks in the command, so no rule is written twice. The verbs look up conditions and names, and a move's rehearsal has its `--retain`. A dry run on the server for every route would be complete, but is a new part of the API. So a dry run still cannot foresee a refusal for the token's role, for a ring that is not there, for a silent site, or for the size of a patch's result.

**Cost.** None.

**Test.** Without the fix this fails: `CommandLineIT.aDryRunRefusesWhatTheCommandDoes`.
