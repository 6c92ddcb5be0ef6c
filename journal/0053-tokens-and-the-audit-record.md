# Tokens, and the audit record

**Problem.** Every request needs a check that costs microseconds, a revocation has to reach 600 servers, and there is no consensus service to ask.

| question | options | choice |
| --- | --- | --- |
| What is a token? | signed claims; random bits, with their digest in the catalog | Random bits. Revoking signed claims needs the same list, and a signing key on every server besides |
| How does a server know them? | look each up; announce changes on the bulletin; read the whole sheet | The whole sheet, at most 4,096 tokens, when it is used and a second old. A look-up for each would let a stranger cause a read for each guess. Now all guesses share one read every 50 ms |
| A revocation? | erase the line; a line with a greater stamp | The greater stamp. The store forgets erasures |
| The catalog is away? | trust what was read; refuse | Trust it for 10 s, then 503. By then the lease has gone too |
| When is an action recorded? | after; before and after | Both. A server that dies in between leaves an entry with no outcome, which is the truth. It costs an operator's call two more rounds of writes |
| A new route and a token with a prefix? | allowed unless the route objects; refused unless it has a table in its path or says otherwise | Refused. Plans and batches were added later, and were closed to such tokens without a line of code |

Status takes the same care with traffic between sites: every process writes its pulse in its own site, and one mover of each site sends one line to the others every 3 s.
That line has no expiry, so a site that is cut off shows its last news and their age. The age compares two wall clocks, and is wrong by their skew. Nothing is decided by it.

**Nearly wrong:** the record keeps each call's path, so someone who revokes a token by pasting its secret instead of its id would have published it to every site. Anything shaped like a secret is blanked first.
