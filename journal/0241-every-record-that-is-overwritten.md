# Every record that is overwritten

After 0240 we went through every write to the ledger, and asked of each: can two writers lose an acknowledged update, does a wall clock order it, and what does a late write do?

| record | stamp | finding |
| --- | --- | --- |
| a batch's header and report | 1; a counter | **Two plans that raced for one name both got 202, and one replaced the other.** The batch said `done` with 1 of 12 tables moved. Random runs found it at seed 24, once plans raced there |
| a batch's items | the stage | **Keyed by line number**, which the digest leaves out. A plan that failed half-way and was applied again with one more comment mixed both numberings: 13 moves counted for 12 |
| the rate cap | the wall clock | **A cap set by a clock an hour fast beat a later one** from a site that had not heard of it |
| a placement's closing | a counter | counted from the process's cache, so a stale one could close at a stamp that had been passed. Found by reading |
| a revocation | 2, over 1 | safe from late writes, but **left to replication**: if that lost it, other sites took the token for up to ten minutes. A token that had not arrived could not be revoked |
| a batch's wish | a counter | read at the home site first. Sound |
| repairs' states, history, the directory, the agenda, checkpoints, the audit record | the state, the size, the life, the position | each stamp grows with the content, so any order of writes gives the same result. Sound |
| notes, request rates, times of last use | the wall clock | a fast clock hides later notes and rates, or makes a table look used. They only inform people and proposals. Left |

**Batches.** Refusing the second plan needs agreement on which is second. Instead each plan has its own lines, under its digest, and both run. The name shows
their sum and steers both, so `--wait` returns only when all that was accepted has ended. Items are keyed by table.

**The cap and placements** read at every site's quorum before they choose a stamp. The cap goes on without that in a cut, and then the later clock still wins.

**Tokens.** A revocation is settled before it is answered, and the answer says whether that worked. `TokenRunsTest` plays 60 seeds of three sites.
It failed for each of four planted faults: a revocation stamped like the issue, no settling, trusting the cache for 1,000 s, and no second look at a name.
