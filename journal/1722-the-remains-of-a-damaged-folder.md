# 1722. The remains of a damaged folder

## The problem

One flipped byte sets a whole replica aside. Nothing read that folder again, and nothing deleted it.
The case `two-damaged-files` flips one byte in an old file on each of the two nodes that have some writes. Both disks still had every write, and yet 234 acknowledged writes and deletions were undone.

## How to read it

| option | verdict |
| --- | --- |
| Open it read-only, with RocksDB's checks off | Not tried. It needs the MANIFEST, which may be what is damaged |
| Have RocksDB replay the logs in a scratch database | Not tried. One flipped bit in a record's type has made it spin for ever |
| Read each sorted file by itself, and parse the logs | Chosen |

Rows merge in any order, and each has its own checksum. So the files need no order and no levels, and an old version of a row does no harm.
An iterator cannot step over a damaged block, so the reader seeks ever further and then back by halves. In `RemainsTest`, a flipped byte in every file of rows, or in the log, costs at most 20 of 3,800 rows. A damaged index or footer costs its whole file.
The log's parser finds the next record by the damaged one's length, or at the next block. It never searches for something that looks like a record, since a client chooses those bytes.

## When to read it

The first version only carried to the site's quorum, in the background. That loses nothing in the end, but in the case above the two rebuilt replicas would vote first, and answer without the writes.
So there are two paths. In a join beside a replica that does not vote, and before it answers such a neighbour's join, a replica takes the folder's logged rows back into its own. That needs nobody else, so two damaged replicas do not wait for each other.
A join beside two that vote does not wait. In every case the background carry then compares all rows with the quorum, and deletes the folder.

A shard may have been purged meanwhile, and only a mover knows which storage stays. The replica lists such a shard as if its purge were still due, and the mover's ordinary order names the keeper.

Once deletion markers are collected, old rows from such a folder could bring a deleted document back. The carry must then leave out what is older than the collection.
