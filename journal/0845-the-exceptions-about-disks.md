# The exceptions about disks, one by one

X3 to X10 of [the promises](../lab/PROMISES.md) are all about a node that has lost something. This is where each stands, and why.

| exception | verdict |
| --- | --- |
| X3, a frozen coordinator | fixed: 0541, 0730 |
| X4, two old disks and a reboot | fixed: 0524, 0841 |
| X5, a copy from the last 10 ms | fixed: 0844 |
| X5, a file deleted as the node dies | fixed: 0521, 0861 |
| X5, the machine's memory | fixed as far as it can be: 0840, 0842 |
| X5, one of several disks | cannot pass unnoticed, by reading: see below |
| X6, an index before its checksums | fixed: 0529, 0860 |
| X6, synced writes dropped under a running node | gives no wrong answer, by reading: see below |
| X6, bad memory | no fix is possible: it can change a check as well as what is checked. A document's own checksum still keeps changed bytes from clients |
| X7, `--founding` | fixed: 0523 |
| X8, open to a retired site | fixed: 0563, 0840 |
| X9, a server one step behind | fixed: 0504, 0841, 0843 |
| X10, stock nodes | no fix is possible outside the node: see below |

**One of several disks.** Rows are in SSTables and in the commit log, and each is vouched for from elsewhere. An older disk of SSTables lacks a file that the inventory lists, or holds all that the node has. An older commit log lacks a listed segment, or ends before the note of 0844.
An older inventory is behind its number in `run.dir`. After a reboot the node catches up whatever it finds. It was not tried with real mounts.

**Synced writes that a disk drops.** A running node serves a row from memory until it is in an SSTable, and every read of that is checked. So it meets a dropped block as damage. The commit log is read only at a start, where the cases above apply.

**Stock nodes.** A coordinator picks the replicas of a quorum, and a client can neither name them nor keep one out. All it can do is to ask for every replica, and then one paused node stops every read (S1).
So only whoever starts the node can keep it from voting, which is what the recipes of the storage page (`docs/storage.md` at 8daf97dd) do. They are still untested.
One of them had the fault of 0841, as it always repaired within the site. It no longer does.
