# An old folder is kept aside

**The problem.** Even after [4120](4120-a-collection-waits-until-it-is-alone.md), a folder from before a collection can return: on a replaced node, or on a disk that is put back. An old document in it that the table lacks was deleted, or is a write's last copy, and the same disk comes of both (2801). Release 0.6.0 copied such documents into `doubted/`, and kept vouchers to copy fewer.

## The options

None but the last was built.

| option | why or why not |
| --- | --- |
| Set the folder aside as if it were damaged | The replica stops voting and copies a neighbour, which may be terabytes. If all three must, the group is down. A group's only replica cannot do it |
| Leave the sealed shard in the replica | An operator could not remove it without a new command, and it would never free its room |
| Give the table no row at all from such a folder | It needs a test for a whole folder, and that rests on baselines, which are kept for 90 days. A young row is safe whatever the folder's age, and may be an acknowledged write |
| **Link the folder's files into `aside/`, and purge the shard from the replica** | Chosen |

The replica carries what no collection can have deleted, as before. If that leaves out a document, RocksDB makes a checkpoint in `aside/`, which the erasure and `decant node list` already knew how to wait for and show. A folder whose log the table's lineage covers is purged without a look, as any old copy is. So the usual old disk of the collection's source needs no operator.

## What it gives up

- More folders are kept than documents were saved, since nothing vouches any more: a damaged old disk, or one with writes that went to an earlier copy after its last carry.
- An operator gets a RocksDB, and no longer a file of the key and the text.
- A collection that 0.6.0 began beside an expired copy, or beside a node that had unheard writes, may keep a folder. Its lists are no longer read.
- If a group has lost every disk in every site, no replica knows of the purge. All copy the old disk, as they would a backup, and each keeps its folder (`an-old-disk-returns-to-a-ring-that-has-lost-every-disk`). To keep one only, each would have to ask the others' kept folders for its documents. A neighbour that has copied the shard looks like the disk that brought it, so their states cannot decide. That was not built, and `AssumptionsTest` has a test that is expected to fail.

## The check

`PurgedWrites` had an allowance for purges that followed a doubt (3802), and went with the vouchers. It now fails a run in which a replica keeps its folder for a deleted document, unless it was replaced or a disk was put back with that document. `a-collection-waits-for-the-purge-of-an-expired-copy` and `a-site-that-is-being-added-keeps-no-deleted-document` break that check without their rules. `ErasureChecker` now also looks into `aside/`.

## The cost

Nothing for a request or an ordinary purge. Keeping a folder takes a flush and a hard link for each file. It holds the room of those files once the replica has compacted them, at most the replica's size (argued).
