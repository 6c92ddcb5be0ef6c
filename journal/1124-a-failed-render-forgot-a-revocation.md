# A failed render forgot the first token's revocation

**How it showed.** An outside tester of the operator's tools saw it in the code. After a render that stopped once it had deleted `hosts/`, the next admitted a first token again, unless the topology still had `firstToken: false`.
It was a new token, never the revoked one, but nobody had asked for it.

**Cause.** Only the hosts' files showed that it was taken out.

**Fix.** A render that leaves it out first writes the empty file `secrets/token-revoked`. Only `firstToken: true` removes that.

**Test.** `FirstTokenTest.aRenderThatStopped…`, which fails without the fix. **Cost.** None.
