# A rotation with a host and a site down

Nobody had tried one. A rendered deployment of two sites of three nodes ran on loopback addresses, through `deploy rotate` and each host's `control`, while a client wrote about ten documents a second in the east.

| what was done | what was seen |
| --- | --- |
| One eastern host, with a node and a server, was down through all three steps | The other two restarted and served. Each restart of one of their nodes gave 503s, as it left one replica of three: 22 to 45 s for the two of each step |
| The west took step 1, and was down through 2 and 3. Meanwhile a token was replaced, a move ordered, and the first token taken out on one host | Issue and revocation said `"everywhere": false`. The next render's files did not bring the first token back |
| The host came back with its old files | Its node listened, and reached no other. Its server answered 503 to both tokens |
| The west came back with the files of step 1 | It served as a cut-off site does: it took the old token and a write, and refused the new token |
| Both got the newest files, and restarted | At the west's first answer the old token and the first were refused, and the new one taken. The move was promoted, and a repair ended. All 1,884 acknowledged writes were read in both sites, and the west's write in the east |

So nothing was lost or wrong. [The security page](../docs/deploy.md#changing-the-storage-secret-and-the-certificates) now says what to do.

## What broke: the log

**How it showed.** With four peers whose files were stale, each node wrote about 1 MB of log a minute. That grows with the number of such peers, and lasts until somebody notices.

**Cause.** Cassandra logs a stack trace for each handshake that it begins and that fails, and tries again at once. `PortLogLimit` covered only those that it accepts.

**Fix.** It covers that logger too. **Test.** `PortLogLimitTest`. **Cost.** That logger writes five lines a minute.
