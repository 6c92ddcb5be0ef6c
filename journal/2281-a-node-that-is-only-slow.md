# 2281. A node that is only slow

On [500 machines](2160-a-thousand-machines.md) a few nodes' loops lagged by up to 20 s. That had three effects beyond those nodes. None of the cures has run on such machines.

**They were shown as down.** A look waits 2 s for a report, and threw a later one away. A longer wait would slow every `status` beside a dead node.
So a node that a look misses is now asked on the side, with 30 s of patience, and its latest answer stands for it. Until the first late answer it still shows as down, as nothing tells it from a paused one.
Such old reports are only shown. Movers do not decide by them, so a node that stays that slow is still replaced in the end.

**Their disks were declared failed,** as a write took 30 s. Reads were already spared while their thread wanted a core. That would not do for the writer, which was waiting for a starved compaction.
A look at a write now does not count if the writer wants a core, or sleeps while a background thread does. One that waits for the device always counts. The test uses made-up states of threads, and no starved node.

**Their moves held up the batch.** Work at a slow node stays longest, so it comes to fill any bound: a mover's chunks in flight, its admitted moves, and the batch's queue.

| option | why, or why not |
| --- | --- |
| Stop counting work after some time | The slow node's next moves would take the freed places |
| Go by the nodes' reports | The slow node is mostly in another site than the one that admits the move |
| **Blame the groups that the overdue work shares** | Built, as `Places`. The others then get as many places again, and no more |

A batch also stops counting a small move that has been queued for 45 s. In `SlowNodesTest`, with seven stuck moves first in the plan, all 12 others are promoted within 200 s, and without the blame none is.
Still bounds: 2,048 stuck small moves fill a batch's window, and 48 queued large ones its queue of those.
