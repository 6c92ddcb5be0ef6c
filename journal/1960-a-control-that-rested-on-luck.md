# A control that rested on luck

**Problem.** A whole run of CI failed in one job of 113: `power-loss-control` said UNSURE after 567 s. That case shows that `power-loss` can fail, by letting nodes skip most syncs of their logs.
Such nodes often lose a moving table's whole shard. They then rightly refuse its reads, and the case waits 120 s for them and gives up. It began anew up to three times, and 567 s is three such tries.
The log of that run was not kept, so this is inferred. Of the two tries in the last local log, one had ended so.

**Options.** More tries would only make the failure rarer, and the job longer. Taking a refusal as proof would show less than the case claims, which is that a lost write is *seen*.

**Choice.** The control also writes to a table that never moves, and that was made while the nodes still synced. It compares only that table. `power-loss` itself has the same workload and checks as before.
A first form, which compared that table first and the others after it, passed five runs of five. A reviewer found it as strict, and saw that it could still come to a lost shard, so it now reads no other table.

**The wrong step** was the retry: it was added when the first such try was seen, and nobody worked out how often three would come in a row.
