# A held move could not leave a dead source

**How it showed.** The source's ring died under a move that was held at `consistent`. Clients need both rings then, and on 555dafc a promotion freed them.
Since [0500](0500-a-move-promoted-an-emptied-copy.md) it waited for the source without end, and every request to the table failed, though the target was whole.

**Cause.** The carries at COPIED and around the promotion read the source, even if the target had lost nothing.

**Fix.** If such a carry fails for 10 s, and every replica of the target says that it has lost nothing since the last proof, the step goes on. Since the sweep, clients have written to both storages.
The carry of DROPPED still waits for the source.

**Tests.** The story `a-held-move-loses-its-source` fails without the fix. `a-dead-source-and-an-emptied-mirror` shows that a target which cannot vouch for itself is not promoted.

**Cost.** Leaving a dead source takes 10 s longer than on 555dafc, and waits if a replica of the target is down as well.
