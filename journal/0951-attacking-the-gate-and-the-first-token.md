# Attacking the gate and the first token

By a reviewer who wrote none of [0940](0940-handshakes-took-a-nodes-cpu.md) to [0945](0945-three-more-things-that-strangers-could-take.md).

## What broke

- A crowd of rightful callers used up a node's budget: [0950](0950-a-crowd-used-up-the-budget-before-any-got-in.md). It was slow, and never locked out.
- Nothing tested the budget on the CQL port or between nodes. `PortGuardTest` does, and its three tests fail when bytes are passed on without a turn.
- The security page did not say that a process goes on admitting a revoked first token if it was running, or started before its site had heard. It is so by design: one host's mistake does not stop the others at once. Nor did the page say how to recover.
- Its steps of a rotation did not tell the operator to wait for each node, or to look at the status, as the upgrade's do. The 503s in [0944](0944-a-rotation-with-a-host-and-a-site-down.md) are two of three replicas down, and no more. No command refuses such a restart.

## What held

- Before 0950, these cases said ok: `stranger-ends-node-by-cql`, `stranger-ends-server-by-key-updates`, `stranger-ends-server-while-catalog-is-slow`, `stranger-is-shown-addresses`, `revoked-token-finishes-request`, `render-revives-first-token`, `tokens-run-out-for-good` and `audit-misses-actions`.
- With it, the short `new-credentials` passed under a load of 140 to 215: none of 104,746 requests failed. In its first 21 s, before any fault, half of them took over 6 s.
- By reading: every turn that is granted is ended, however its connection ends. A ring without TLS or a password is refunded like any other.
- By reading: a process that never had the first token revokes nothing, and a command writes no such line. An upgrade from 555dafc only notes the digest. Readiness needs one more read of the catalog, also without a first token, and a write when the digest is new.
  An operator's `go-on` needs no token. Whoever can edit the files can always put in a new first token, so nobody is locked out for good.

## Weak, by reading

- A host whose files go from one first token to a second, and by mistake back, has revoked both.
- A catalog that is lost in every site forgets these revocations. `Tokens.resend` does not carry them while most sites are dead.

## The changed tests

| test | verdict |
| --- | --- |
| `WireTest.onlyAFewStrangersHandshakesAreComputedAtOnce` | Stricter: the assumption became an assertion, and it cannot pass with no handshake begun |
| `FirstTokenTest.takingItOutOnlyOnTheHostsRevokesItToo`, replaced | As strict where it matters. It was expected to fail, and asked about a file. `FirstTokenRestartsTest` and `ReleaseIT` ask that the token be refused, the second on real processes |
| the shared methods of `RawClient`, `StrangersAndTokensTest` and `SecureClusterIT` | No assertion is weaker |

## The two proofs

That of [0943](0943-dead-sites-kept-a-revocation-from-the-others.md) is sound: the site cannot tell the two runs apart, and has promised to serve in one.

That of 0940 is sound for HTTP and CQL with clients that are not ours. It claims too much for the bulk port, where both ends are Decant's, and a new version of the protocol could prove the secret before TLS. That was not tried.
Its test uses no TLS, so it shows the queue that causes the delay, and not that the queue is needed.
