# A list that was never synced

**Problem.** The check of a node's files ([0210](0210-a-node-that-trusted-its-disk.md)) took an SSTable's `TOC.txt` for the sign that it was finished. Cassandra syncs every component but that one.
In a real loss of power, each of five nodes came back with 16 to 20 sound SSTables whose list was empty, set them aside, and called its disk damaged. A compaction's inputs are gone by then, so
had every replica lost its power together, acknowledged rows could have been set aside on all of them. We had brought this in ourselves, with the fix for bad disks.

No test on one machine could see it: `kill -9` leaves the kernel's cache alone, and 248 disk faults had passed. Our wrong guess was that "written last" meant "on disk last".

| option | |
| --- | --- |
| sync the list when a new SSTable is announced | A compaction has committed by then, so a window stays |
| ignore the list, and expect a fixed set of components | Cassandra reads the list too, and a changed byte in it should still count as damage |
| **write a blank list again at the start, from the files that are there** | The list can be recomputed, and the rows cannot. The other components and the data keep their checksums |

The list keeps its modification time, because an unfinished compaction's log knows its files by that. [The last check](0293-the-last-check.md) has the runs.

**The lesson** is to cut real power after any change to what a node believes of its disk, and not only before a release.
