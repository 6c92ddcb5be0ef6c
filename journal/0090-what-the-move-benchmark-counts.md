# What the move benchmark counts

**Problem.** Every later claim of speed rests on `lab bench move`, and there are many ways to flatter a move without meaning to.
Wherever a choice was open we took the one that counts against Decant.

| question | options | chosen, and why |
| --- | --- | --- |
| p99 without moves | the window before; the one after; both pooled | The lower of "before" and "pooled". After a move every write also goes to the retained copy, which would raise the bar. In fact the window after was the *faster* one (4.9/9.1 ms against 6.9/13.2), as the JIT was still at work after 25 s of full load, so "before" alone would have flattered too |
| the moving tables | all tables of the batch; those between request and promotion | The latter. Small ones finish in seconds, and would dilute the rest |
| when CPU stops counting | at promotion; once flushes and compactions are done; after the purge | Flushed and compacted. A purge comes a day later, and the references delete nothing. `bench batch` includes it |
| capacity | closed loop; a ramp until requests fail; hunting around the knee | Hunting: 15% faster, later 5%, while the median is under 10 ms, and 10% slower when not. An overload leaves hints that disturb every later window |
| when the references run | first; last | Last, from the retained copies, into keyspaces of their own. They are unpaced, and what they leave behind must not reach the move's windows |

**The weak figure** is CPU a row: a difference between two windows in which the traffic is most of the cost. In a first run with an
8 s warm-up on a busy machine, the servers came out at *minus* 168 µs a row, because they had been compiling during the quiet window. So the
figure is printed for each kind of process, where such nonsense shows. Believe it only with the full warm-up, on a quiet machine, and for a gigabyte or more.

**Loading the tables** took three tries, and two wrong guesses.

| how | 2.3 million rows, 12 nodes, quiet 32 cores | |
| --- | --- | --- |
| batches of 200 through the API | 206 s (2.2 million) | We blamed the API's version reads |
| single-partition batches with the driver (2242393) | 207 s, and capacity afterwards was 342 requests/s instead of 2,816 | So it was not the API. We then suspected one bad setting of the nodes |
| once, to one replica; then SSTables in every site (4799936) | not timed at this size | On a busy machine 860,000 rows took 52 s, against 43 s by the driver. We kept it for needing no replication between sites, and so no hints |

A profile of one node showed no single culprit: applying mutations, then the C2 compiler, then flushes, at roughly 80 µs a row for each
replica where journal 0009 has 18. And an unpaced writer is acknowledged by its own site alone, so it floods the other three: their logs
showed dropped mutations, hints and read repairs, each doing the work again. That holds for any plain copy too, and is what the sweep is for.
The preload now uses the same bulk calls as a move. That is no circle: each row goes on record as acknowledged, and the checker reads it back in every site.
