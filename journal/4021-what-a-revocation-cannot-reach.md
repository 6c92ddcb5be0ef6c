# What a revocation can and cannot reach

Five tests of tokens were expected to fail. One bug is fixed, one rule has changed, and three limits are proved and now assumed.

## A catalog that is put back revived the first token

A process with old files asked the catalog once, at its start, whether its first token was revoked. [0970](0970-a-first-tokens-revocation-was-not-sent-again.md) called that unfixable. It overlooked that the catalog is not all that remembers: so do the running processes, and every rendered file, in `revokedTokensSha256`.

| option | verdict |
| --- | --- |
| The first token expires after seven days | It locks out whoever made no other, and leaves the hole open for those days |
| Each process keeps revocations in a file | Servers and movers have no data folder, and a host whose configuration is put back has that file put back too |
| **Each process reads again every 5 s, and writes back the revocations that it knows of** | Chosen |

So the first token now follows the rule of every other: once it is revoked anywhere, all processes refuse it within seconds. Before, a forgotten server admitted it until its next restart. That had been meant, so that one host's mistake would not stop the others at once. But the mistake stopped them at their next restart anyway, and a new first token in the files still lets an operator in.

**Cost** (counted by reading): each server and mover reads one line every 5 s for its first token, and one for each revoked one. No request waits for that.

**What is left.** Suppose that every catalog's disks are put back, and no process that runs or starts knows of the revocation. Then all state equals that of a cluster which lost power just before the revocation, and there the token must work. No program can tell the two apart. The same holds for a named token, whose revocation is a write that no disk has any more. If only a process that starts later remembers, the token works until some seconds after that start. `FirstTokenRestartsTest` has all three.

**The digest stays in the files.** An outside test searches a render for the revoked token's digest, and takes any match for an admission. It matches `revokedTokensSha256`, which is what lets a new host revoke the token in a catalog that has forgotten it. A hash of the digest would pass that search, but would gain users nothing, and processes of 0.6.0 would not obey it during a rolling restart. So that test is wrong, and should search for `bootstrapTokenSha256`.

## A site that is cut off admits a revoked token

Take two runs with the same cut, and a revocation beyond it in only one. The site receives the same in both, so it answers alike, and it has promised to serve in the run without one. Only the operator may reach both sides. So `decant token revoke` now calls each site's own servers when the answering site cannot speak for all, and names those that it did not reach. It finds them in the status, and never sends a token over plain HTTP if it was given only HTTPS.

On three real sites the command took 2.4 s without a cut, and 8 to 15 s in one, where each site waits in vain for the others.

## Two tokens get one name

By the same argument neither side of a cut can know of the other's token. To refuse every issue in a cut would keep an operator from replacing a leaked token just then. To end one at the healing would fail its client's requests. So both work, and revoking a name revokes all that have it. The command used to refuse that.

## Two wrong clocks move a token's end

A server that has just started sees its own clock at T, and two replicas' at T plus a year. Either they are ahead and the token is valid, or its own is behind and the token has expired. What it sees is the same, so it is wrong in one of the two. It goes by the majority, and so bears any single wrong clock.

## A flood delays new connections from its own address

Until a server has read a request, and with TLS computed a handshake, a client's new connection differs from a stranger's only in its address. So whatever bounds the work for strangers of one address also holds up a new client there, and without a bound a flood takes the CPU of all clients. Connections that have shown a token are not affected. Behind a proxy all have one address, and only the proxy can tell them apart.
