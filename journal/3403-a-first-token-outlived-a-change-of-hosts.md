# A first token outlived a change of hosts

**Found by** an outside test. One render set `firstToken: false` and replaced all hosts of servers and movers. An old host later started on its old files, admitted the token, and issued an operator's that worked everywhere.

**Cause.** A process revoked only what a process of its own name had admitted.

**Fix.** The render keeps the digests of the tokens that it has revoked, and writes them into every configuration. Any process that starts revokes them, also in a catalog that was lost.

A start without the token could have revoked every one on record. But a mover whose hand-written file never had it would then lock the first operator out ([0942](0942-a-first-token-came-back-to-the-hosts.md)).

**Cost.** A new field, which earlier releases refuse. What they revoked is not listed.

**Tests.** `FirstTokenTest.everyLaterFileNamesEachRevokedOneOnce` and `FirstTokenRestartsTest.aNewHostRevokesWhatItsFilesName`, which failed with the list unread.
