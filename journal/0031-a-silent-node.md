# A silent node

**Problem.** With one storage node paused, no request may fail and p99 must stay within three times normal from the first second. Gossip takes
about 20 s. The paused node hurts twice: as the coordinator that a server picked, and as the replica that a coordinator picked.

**At the server.**

| option | verdict |
| --- | --- |
| the driver's speculative execution (not built) | Repeats every slow statement, so under overload it doubles the load. Its timer ticks every 100 ms unless told to wake far more often |
| **the node that owes the fewest answers; ask another if it has answered *nothing* for 10 ms** | A busy node still answers something, so it is not hedged. In `HedgingTest`, nodes that all take 400 ms get under 3% more calls |

**At the coordinator.** Both rows have the server's hedge, and a speculative retry of at most 10 ms. One site of three nodes, 1,000 requests/s, a busy
machine, two pauses of 25 s each. Reads' p50 / p99 in ms; no request failed.

| | before | first 2 s | next 10 s | last 13 s |
| --- | --- | --- | --- | --- |
| the stock dynamic snitch | 2.0 / 8.8, 1.9 / 7.0 | **12.3** / 19.7, **12.2** / 21.1 | 2.8 / 17.0, 2.4 / 17.1 | 1.8 / 9.3, 1.6 / 7.1 |
| **`SteeringSnitch`: last, whoever has owed a read for 5 ms** | 2.0 / 6.8, 1.9 / 6.9 | 2.2 / 10.2, 1.8 / 6.4 | 1.9 / 8.3, 1.9 / 7.4 | 1.7 / 7.1, 1.8 / 7.0 |

Writes' p99 went from 51 to 108 ms in the first of our pauses and stayed at 15 in the second; the machine's disk was shared.
The stock snitch just keeps the limit, since it learns only from timeouts and until then most reads wait out the 10 ms. Ours also serves
catching up (0030): a node that drops reads is simply a silent one, and needs no flag in gossip.

**Waking is worse than pausing.** The first version used a node again as soon as it answered, when it was stale and had 25 s of messages to work off. With each node
held to one core, p99 in the 2 s after waking was 616 ms for reads and 689 for writes. Sparing the node for twice as long as it was away, with the gentler hints of 0032, gave 61
and 106. That is one noisy run each.

**Still short.** Near capacity, two nodes must do the work of three. On 12 machines at about 90% busy, p99 over a pause was 4 to 5 times normal (0082, before the
sparing). With nodes held to one core here, reads' p99 over 5 s reached 4 times normal in one run and, with the sparing, 11 times in the other, both in the pause's last 5 s. We did not find why then.
