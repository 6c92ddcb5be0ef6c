# A client that keeps to its site, and never claims too much

**Problem.** The API has two promises that a retrying client can quietly break. P2 holds only within a site, and a 4xx means that nothing changed.
None of the options below was measured: they differ in what they let go wrong, not in speed.

| keeping to a site | for | against |
| --- | --- | --- |
| trust the list of servers | nothing to build | one wrong entry gives stale reads, rarely and silently |
| ask each server for its site at the start | no change in the server | a server that is down then is never checked, and an address may later be another's |
| **name the site in each request** (chosen) | a server of another site refuses with 421 before it acts | a header each way |

With no site given, the client takes that of the first answer. Two first calls can race to two sites, so it checks the answers too, and counts the loser's as none.

**A refusal after a silence.** A `DELETE` of a table times out, is sent again, and gets 404. Reporting that 404 would say "nothing changed" of a call that deleted
a table. So once one try of a change may have arrived, any later refusal is reported as `Unanswered`. The command line's exit codes 3 and 5 rest on this.

| blocking and asynchronous | |
| --- | --- |
| two clients, or two methods for each call | some 30 calls written twice |
| futures only | `join()` wraps every refusal in a `CompletionException` |
| **each method returns a `Call`** (chosen), with `execute()` and `async()` | one surface. The price: a call that nobody sends does nothing |

**Traps that the tests pin.** The JDK's request timeout ends with the headers, so a server paused in mid-body would hang a call for good. Read as a tree,
`0.10000000000000000001` in a scan would be exported as `0.1`. `getBytes` turns half a surrogate pair into `?`, which is another key.

**Left.** A put that is sent again is a second write, and the abandoned one may land later with a greater version. The API allows that; only a client-chosen
tag for the write could prevent it. Callers that must know set `attempts(1)`.
