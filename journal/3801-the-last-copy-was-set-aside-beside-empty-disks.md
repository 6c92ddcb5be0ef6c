# An unreadable last copy was set aside beside empty disks

**Found by** a review of [3707](3707-a-bad-sector-after-a-loss-of-power.md), which caused it.

**Cause.** Any answer of a neighbour counted, also one from an empty disk. So read errors that pass could take the only folder with a site's rows out of its group. Its bytes stayed in `aside/`.

**Fix.** One rule for two: a neighbour counts if it votes, or is admitted and shows no sign of a lost disk. Two are needed, and one after 15 minutes.

**Cost.** A real bad sector beside two lost disks keeps the group down until an operator moves the folder away. Beside one lost disk it is mended after 15 minutes.

**Tests.** `UnreadableFoldersTest.theLastCopyStaysBesideTwoEmptyDisks` and `oneIsRebuiltInTheEnd…`, which failed before. It was not tried on real processes.
