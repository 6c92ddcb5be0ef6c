# A revert goes by a mark and rounds

## The problem

A revert must leave alone every key that its site changes after the `202`, by any kind of write. It needs to know that a key has changed, and to write only if it has not.

## Knowing

| option | why not |
| --- | --- |
| Scan the table's versions before answering | The answer would take as long as the table is large |
| The logs' vectors at the `202` | A slow replica logs old writes late, and a move leaves the logs behind |
| Compare versions with the time of the call | A write that was reserved earlier has an earlier version |

The third was kept, and mended. The time, 100 ms ahead, becomes a fact of the table: its *mark*. The server answers only after a mover's handshake. From then on the mark is a floor for new versions, and a write with an older reservation carries a claim above it. So every later write leaves a greater timestamp in its row, whatever the clocks show, and moves keep it. Without the claim, 9 of the 12 seeds in `BackupsTest` lose such a write.

Clocks matter only the other way round. A key whose earlier write is stamped beyond the mark, which takes two wrong clocks of three or a restore from the future, is left alone and counted.

## Writing

A plain write would overrule a patch that came between the look and the write. So each key that differs is changed by a round, whose condition is that the row has no timestamp above the mark. A round keeps the row's root, so a concurrent plain write wins too. It is no client's condition, and needs no home.

A key with no row may have been deleted after the mark, if a collection's floor has passed that. The revert then fails, and does not guess.

## What it costs

One mover merges the chain's files by ranged reads, scans the table, and makes 64 rounds at a time. If it dies, the next begins again, and finds the reverted keys equal. None of this was timed.
