# An unreadable last copy was set aside beside empty disks

**Found by** a review of [3707](3707-a-bad-sector-after-a-loss-of-power.md), which caused it. An outside test then saw all three replicas set aside in one of two runs, and the table stay at 503. It also found two unreadable replicas down for good beside a rebooted third.

**Cause.** Any answer of a neighbour counted, also one from an empty disk. So read errors that pass could take the only folder with a site's rows out of its group. Its bytes stayed in `aside/`.

**Fix.** One rule for two: a neighbour counts if it votes, or is admitted and shows no sign of a lost disk. Two are needed, and one after 15 minutes.

**Cost.** A real bad sector beside two lost disks keeps the group down until an operator moves the folder away. Beside one lost disk, or a second bad sector, it is mended after 15 minutes.

**Tests.** `UnreadableFoldersTest.theLastCopyStaysBesideTwoEmptyDisks`, `oneIsRebuiltInTheEnd…` and `twoAreRebuiltFromARebootedThird`, which failed before. The outside test of passing errors was run once more, and passed with one node's replicas set aside.
