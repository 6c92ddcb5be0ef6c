# 0261: Fault scenarios for a move that may wait

## The problem

`lag` and `long-lag` failed any move that "waited for replication". But not waiting was the fault: a move could promote while a write lay
only in one site's retired storage. Those scenarios passed all the same, since they gave small tables three minutes to settle.
With the new states a move may wait, so they were wrong twice.

## What replaces what

| before | now | as strict because |
| --- | --- | --- |
| a move is purged before the lag has passed once | every move is purged within 2 minutes of the lag's end, and one that waits says for what | that demand is withdrawn on purpose. But one move is still purged while its source lags |
| 99.9% of requests succeed | all do, during the lag and after it | one table also has two live storages through the whole lag |
| a sweep carries rows to a lagging destination | the same | |
| nothing | `stranded`: when a move first shows `consistent`, every site reads, with no second try | |
| `dead-destination`, `kill-each-step`, `site-crash`, `stale-servers` and `woken-mover` aim at `mirroring` or `copied` | they aim at `created` or `mirroring`, where that same work now is | `dead-destination` begins its source's lag after `created`, which could not end under it |

## Choices

**How to put a write between `created` and a site's handshake.** A paused server opens that window for one lease, but must be paused at the
right moment, and a slow machine misses it and checks nothing. So the last site confirms `created` while the other sites' movers are paused, and then its own are
paused instead. The window is open until the scenario closes it, and the move's timeline proves that it was.

**Which rings lag.** With the source alone, the sweep's ordinary writes reach the other sites through the destination's ring, and would hide a missing
comparison. So both lag, and the source goes on lagging until the end.

**How to lose hints with no alarm.** Deleting them needs a restart, and a restart tells the cluster that something may be missing. So `stranded-no-hints` runs on
nodes that keep none. The link also delivers what it holds in the end, so the scenario writes only once the node has taken the other sites for down, about 20 s into the lag.

## Results

Short forms, on two sites, one run each, on a machine that was busy with other work. The long forms, on four sites, were not run for this entry.

| code | `stranded` |
| --- | --- |
| the old states | fails in both cases and with both retentions: 400 to 5,963 reads lacked a write |
| the new states | passes. Readable everywhere 4.1 s after the lag; 7.7 s without hints and with a paused server |
| the new states, with the comparison at `copied` taken out | the early case passes, and the late one fails: exactly the 200 writes of each table |

So the case that was first reported, a lag before the move, would not have caught the missing comparison: the wait in `created` covers it.

On a later commit, all six cases that the long forms have passed on the short form's cluster: readable everywhere 0.8 to 6.1 s after the lag.
`long-lag` on that cluster failed none of 139,837 requests, and every move had ended 15 s after the 10-minute lag.

## What went wrong

The evidence that "a sweep carried rows" counted log lines by the move's id, which the new sweep does not log. It found 0, and the short form,
which only notes that figure, passed. It now goes by the target's id, and found 7 and 8.
