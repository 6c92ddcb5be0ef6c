# A storage node's clock ended a revocation

**How it showed.** An outside tester of the fix of [1085](1085-a-storage-nodes-clock-ended-records.md) found it, in the case `revoked-token-comes-back`. Tokens with an expiry were revoked through a node whose clock was 100 days behind, while another was down. Once that clock was right and the other node back, 11 of 12 were admitted again.

**Cause.** 1085 took a token's time to live for harmless, but its revocation had one too. That had expired as it was written, so it never reached the replica that still had the issue.

**Fix.** A revocation has no time to live, and is sent again whatever the token's expiry. Revocations were already packed 2,048 to a line.

**Test.** `TokensTest.noStorageNodesClockEndsARevocation`, which failed before.

**Cost.** A revoked token with an expiry stays on the list until it is packed, like any other.
