# A site served a table that it could forget

**How it showed.** It was left open by [1000](1000-a-site-vouches-for-its-writes.md). West is the last to confirm a creation, promotes it, acknowledges a write, and loses its catalog and rows before any other site has that confirmation.
It confirms again, notes its new disks as the first, and later vouches for its writes. The purge then takes the write from the one replica elsewhere that had it.

**Cause.** After the loss, west's facts are those of a site that is the last to confirm for the first time. Nothing on any disk tells the two apart.

**Fix.** With several sites, a creation that met no rival now passes through COPIED, in which it does no work. A site promotes only once every other has confirmed that step, and a catch-up brings those confirmations back. No disks are noted from COPIED on.
It is a step like any other, so a catalog that lags delays a creation and does not stop it. No record is new: earlier versions take a creation through COPIED if it has a rival.

These were thought through, and not built:

| idea | why not |
| --- | --- |
| Note only while some other site has yet to confirm | Some site is always the last, so every table's first purge would need every replica |
| Note only disks that are older than the order | That compares the wall clocks of two sites |
| The last site gathers the storage before it notes | It misses a copy that is still on its way, and needs every replica at each creation |

**Tests.** The story `a-site-serves-no-table-that-it-could-forget` loses the write without the rule. It replaces the test that was expected to fail, and has the same commands.
One of them changed: `doomed` now plants no write in a site that does not serve the table, as no server could have acknowledged it. In `a-site-forgets-that-it-has-served-a-table` west does serve, on the least that east must know, and the write is kept.
`a-paused-mover-notes-no-later-disks` loses a write if disks are still noted until PROMOTED.

**Cost.** A creation takes one more exchange between the sites, and two more writes of facts in each.
A mover of an earlier version still promotes at once, so this and [1221](1221-a-served-table-showed-no-primary.md) hold for tables that are created once every mover is upgraded. So does `neverServed`, which now goes by COPIED: otherwise a creation that a cut stops between the two steps would stop backups.

**Attacked.** An outside tester raced, moved, deleted and backed up 543 new tables under faults, also beside processes of 555dafc, and found no bug. One run was unsure, as a deletion did not survive a retirement and its site had not been recorded.
The changed tests had lost the only check that `neverServed` can be false without a primary. `MoveStateMachineTest.aSiteMayHaveServed…` has it again.
