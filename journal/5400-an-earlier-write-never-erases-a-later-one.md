# An earlier write never erases a later one

**The problem.** A patch or conditional write kept the root that it found, so any put above that root erased it, however much earlier. One paused server was enough ([5401](5401-a-given-up-put-erased-later-writes.md)), and so was one cut ([5402](5402-an-early-put-erased-the-homes-writes.md)). Three series of fixes had each guarded one more route.

**Two rules, from format level 7.**

1. A conditional put or delete takes a new root. The merge keeps the greatest root, and every patched field that is stamped above it. That is a maximum of roots and of each field, so it is associative, unlike the eras of [4500](4500-a-later-era-outranks.md).
2. Once a site has been asked for a table's first patch or condition, all its writes of that table take rounds. Without this, a put that was reserved before a conditional one is acknowledged and never seen.

| option | what it lacks |
| --- | --- |
| Rule 1 alone | It loses that put: `a-plain-put-overtakes-a-conditional-one` breaks a promise without rule 2 |
| Only a write that meets a round's claim takes a round | In a model, a deletion on one replica hides a patch that claimed the other two |
| Replicas hold plain writes unseen until they are confirmed | It is sound in that model, but every plain write of every table pays |
| Rounds go on as before until the handshake has ended | Nothing waits, but a paused server delays that very handshake, and erases the patch |
| A plain write takes a fresh stamp in its round | A late try erases other sites' later writes |

**Choices within them.**

- **The fact is of one site.** Rounds order nothing between sites, so a site that never patches gains nothing from them, and a cut-off site needs no other for its first patch. It does need one of its movers.
- **No new kind of cell.** One bit of a patch's stamp says that it lasts (`PatchStamp`). Versions show it, so `atLeast` and backups tell the two kinds apart. A flag on the whole cell was not associative: an old field would last or not by the order of merging. The price is that a lasting patch beats an old one of the same field even if it is earlier, which takes a cut just as the level rises.
- **A reserved patch or condition is stamped at its reservation.** At first it had the round's time. A batch's own patch then overtook the put that followed it, which a test had forbidden with good reason.
- **An overtaken plain write may rise by 50 ms,** so that clients of 0.7.0 seldom meet the refusal. Not if its reservation was ahead of the clocks: all stamps of such a row lie within microseconds, so a try of any age would rise.
- **Below a later put it succeeds unseen only if no round may lie between.** Its version would else be below a condition that had not seen it.
- **A revert keeps its root,** lifted only over the patches that it replaces. So it sets no fact, and any site's later write beats it.
- **Plain writes do not wait for lost ballots to settle,** and replace a row that is damaged everywhere. Two stories showed the first; the second was found by reading.

**The model** has one key, pauses, deaths, and rows that travel by any route. Flawed runs of 5,000:

| scene | before | now |
| --- | --- | --- |
| one site | 79 erased | none |
| two sites | 417 erased | none |
| one site, at the table's first round | 79 erased | 9 erased, 23 with no serial order |
| two sites, at their first rounds | 417 erased | 14 erased |

In all scenes of two sites, a deletion hides the other site's crossing patch in about 150 runs, as before. Both orders of the two leave no document, and keeping the patch would undo an acknowledged deletion.

**The simulator** now gives every patch a field of its own, and `RoundHistory` demands that no write erases one that began 100 ms after it was answered or reserved. It goes by texts and times alone. `RowMergeTest` and `ChangeTest` hold the merge to its laws, with old and new cells mixed.

**The cost,** with 32 clients and documents of 1 KB, on one site of three nodes that shared four cores, in three turns of 3 s:

| a second | a table that is never patched | one that is |
| --- | --- | --- |
| plain puts | 2,035 to 2,171 | 815 to 838 |
| gets | 3,984 to 4,078 | 3,938 to 4,063 |
| patches | | 820 to 902 |

So such a table's plain put costs what a patch does, and its median rose from 15 to 37 ms. Three tables' first patches took 130 to 166 ms. Both columns are of this build: the earlier one was not measured, nor was a move.

## What is left

- **A plain write that is under way at a site's first round** was ordered by nothing. If it lands late, a put shows beneath the patch, which is a new wrong answer in place of a loss. A deletion still hides the patch, and `AssumptionsTest` expects that to fail. Putting the document again at its first patch would end both.
- **A failed conditional put whose ballot was lost** no longer erases its rival's patch, but lands beneath it. The five tests are still expected to fail.
- **A site that has lost its whole catalog in a cut** can get its fact back with no handshake. A server with an older view then writes without rounds until it loads the table again. This was only reasoned.
- The ballots do not grow with the site: see [5403](5403-a-window-for-rounds.md).
