# A revocation that missed a site exited with 0

**Found by** an outside test. The text said to run it again, and a script went on while the token still wrote in that site.

**Cause.** The command only showed its result.

**Fix.** It exits with 5.

**Test.** `RevocationTest.aSiteThatDoesNotAnswer…`, which had expected the 0.
