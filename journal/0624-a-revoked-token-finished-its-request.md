# A revoked token finished its request

**How it showed.** `revoked-token-finishes-request`: a head was sent before the revocation and its body 45 s after, and the token issued itself a new one. A batch could likewise run on for two minutes.

**Cause.** A token was checked only when the head arrived.

**Fix.** It is checked again when the body has come, after an operator's action has been put on record, and before each op of a batch. An op that comes too late gets a 401 of its own.

**Tests.** `StrangersAndTokensTest.aTokenThatIsRevokedBeforeItsBodyComesDoesNothing`, `AccessCases.aLongBatchStopsWhenItsTokenIsRevoked`.

**Cost.** One more SHA-256 for each request and each op. Not measured.
