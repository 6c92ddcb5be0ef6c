# Reads failed while a switch's proof was unmet

**Found by** an outside test ([3012](3012-two-drains-amid-a-switch.md)). Two drains within a switch's handshake failed reads until it ended. Reviews added the leads of [3015](3015-what-the-further-fixes-cost.md).

**Cause.** A shard that could not meet its proof waited for a mover to carry from the old copy, though a server can read that copy itself.

**Fix.** One rule: while the proof is unmet, a read asks the copy before it too, gives the shard what it lacks, and answers. That covers drains, a loss of power, old disks, a dead mover, and a mover of an earlier release, which never closes a proof.

**An option that lost,** by reasoning: a successor that vouches for its predecessor's term. It needs a new format, and covers only drains.

| lead | outcome | the story |
| --- | --- | --- |
| The carry needed every former primary, also one whose ring was rightly switched off | Fixed. Carries and reads go back only to the first copy that meets its own proofs | `a-switch-needs-only-the-copy-before-it` |
| An overtaken promotion was confirmed without its vectors | Fixed, unless a rollback or a deletion has overtaken it | `an-overtaken-promotion-frees-its-old-ring` |
| An earlier release's mover confirms without them | Reads go on while the old copy answers. A mover of this release adds them when it next loads the table, as it does at its start. Not run on mixed releases | |
| `repair reopen` releases no such proof | None needs it. The carry needs a quorum of the old copy's nodes, and not their rows, so replacing dead nodes ends the wait | `a-switch-outlives-its-old-copy`, which passed before |

**Cost.** Such a read takes a read of the catalog, the shard's marks, and three reads of rows. Servers keep the former primaries in a table's view.
A document from below the markers' floor that the shard lacks still gets 503 until the mover's carry has judged it.

**Tests.** `two-drains-amid-a-switch` and the table's first two stories failed before. `old-disks-are-read-beside-the-old-copy` is new.
The story `old-disks-at-the-switch` and the case `old-disks-after-a-switch` expected 503 where the right document now comes. They now stop the old copy's nodes for that read, and still expect it.
`a-hold-keeps-a-switched-table-shut` now also waits for `promotedEverywhere`, as its read no longer needs the carry.
