# A first token came back to the hosts

**How it showed.** A first token was taken out of the configuration only on the hosts. The files of the next render had it again, and it worked. A variant of `render-revives-first-token`, left open by [0713](0713-attacking-the-ports-and-tokens.md).

**Cause.** The files were the only record of the revocation, and a render sees only its own.

**Fix.** At its start each server and mover notes in the catalog which first token it admits (`FirstToken`). One that finds that it has admitted another before revokes that for good, and a process that starts later refuses it.
A process is not ready until it has done this. From then on the token needs no catalog, as before. One that never had the token revokes nothing.

**Tests.** `FirstTokenRestartsTest`, and `ReleaseIT` on real processes. They replace `FirstTokenTest.takingItOutOnlyOnTheHostsRevokesItToo`, which asked the files to lack the token: no render can know that, so they ask that it be refused.

**Cost.** The partition `first-tokens`, and a read of it at each start. A process that has not reached the catalog since its start answers the first token with 503, also for its status and metrics.
A digest that was mistyped or left out on one host by mistake revokes the token too: put another into the files. What was taken out under an earlier release is not on record.
