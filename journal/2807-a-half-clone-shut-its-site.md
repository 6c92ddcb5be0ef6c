# A half clone shut its site for good

**Found by** an outside test: `power-loss-amid-a-rebuild-shuts-a-site`. [2540](2540-a-half-clone-had-the-last-copy.md) exposed it, but a damaged folder did the same.

**How it showed.** A site lost its power while a disk that was over half full was being rebuilt. The two whole replicas never voted again.

**Cause.** Before it answered their joins, the third wrote all of its folder's rows into its new database, and had no room for them twice. The folder goes only after a carry to a quorum.

**Fix.** For a neighbour's join it takes back only the rows that both neighbours lack. The first four pages of those may use the disk's reserve. Every quorum has either the neighbour that has the row, or this replica, whose own join still takes back all. A neighbour that loses the row takes a new term, and the comparison is repeated for that.

**What failed.** The first form asked for a page of heads for each page of rows, and so read each neighbour many times over. The case passed, but only after 140 s.

**Rejected.** Leaving half clones out of joins. That gives stale reads where one has the last copy, and does nothing for damaged folders.

**What is left,** by reading: two such folders in one group, on two such disks, still wait for room.

**Cost.** The folder is read once for each neighbour that joins, and compared with both.

**Test.** `JoiningTest.aFolderThatFillsItsDisk…` failed before.
