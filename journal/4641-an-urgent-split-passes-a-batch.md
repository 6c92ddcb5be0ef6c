# An urgent split passes a batch

**The problem.** An urgent split took 1.52 times as long beside a batch as alone ([4422](4422-the-default-budget.md)), where the target is 1.25. And `lab bench split` had never given a result for its 10 GB.

## Beside a batch

A trace of every chunk showed a fixed delay, so the ratio is worst for small tables.

1. The batch had twelve chunks of 16 MB at the nodes when the split began. A chunk's priority is set as it is sent, so those were the split's equals. Its first chunk took 15 s, and 3 s alone.
2. A move that gets nowhere for 8 s outranks none. So the batch then sent more such chunks.
3. An outranked piece that has begun goes before any new one, and its later stages do too.

One site had three nodes at a share of 6%, on four cores of a crowded machine, without clients. A table of 250 MB went to 256 shards alone, and then to 128 beside a batch of 750 MB. Each cluster did that twice, and its first time alone was always the slower, probably beside the import's compactions.

| the urgent move's chunks go as | alone, s | beside, s |
| --- | --- | --- |
| `MOVE`, as before | 19.1, 14.4 | 38.6, 30.7 |
| `VERIFY`, while lower moves are heard of | 24.2, 17.6 | 33.1, 26.5 |
| `VERIFY`, once it has met one | 20.4, 12.7 | 26.5, 26.0 |
| **`SMALL`, once it has met one** | 20.0, 12.0, 19.2, 13.8 | **17.2, 13.5, 15.6, 14.8** |

So it now takes 0.82 to 1.13 times as long, against 2.0 and 2.1. The second times are the fairer: 1.13 and 1.07. Only `SMALL` passes pieces that have begun. It must last, as the moves that it holds up get nowhere, and their movers stop telling of them.

The gain is not more CPU: the nodes took 0.45 cores beside the batch, and 0.42 and 0.49 alone. A lone move goes as before. A review found that nodes did not pace the parts of such pieces. They do now, which no test shows, as simulated nodes pace no parts. A node of an earlier release still sends them unpaced. Small moves' pieces now queue with the urgent move's large ones. **Not measured:** clients' p99 meanwhile, and `lab bench split --beside`.

## Ten gigabytes

Nothing hangs, but the benchmark is longer than the 15 minutes that a run on the quiet machine may take. On 32 cores, one run was stopped after 12:

| | |
| --- | --- |
| The import | 321 s |
| Until the split began | 436 s |
| The split | 80% after 280 s, of which a third was held |

That is 43 MB/s, and so **about 235 s for the whole, by extrapolation, against a target of 75.** The steering held the budget at its least, 5%, from the first minute on. So the limit on p99 binds, as for any move. The benchmark then waits for the disk work, and gives no figure if that takes over 240 s. It took over 100 s for 300 MB on four cores, so a whole run may meet that too.
