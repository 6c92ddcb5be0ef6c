# Comparing without moving rows

**Problem.** The sweep is what makes a site consistent, so it cannot be skipped, and through CQL it reads both storages whole at a quorum.
It also runs under live writes, where no two replicas are ever quite equal.

| option | why not, or why |
| --- | --- |
| trust the load, and check only what was written since | A load reads one replica, which may lag. Not built |
| digests made when a file is written | They would not show that the file can be read back, nor merge with later writes. Not built |
| digests only, and unequal buckets go through CQL | Under zipfian writes the hot buckets always differ, and a replica that missed a load makes all of them differ |
| **digests, then versions for the unequal buckets, then a second look 30 ms later** | A row counts once any quorum of the target has the source's version or a later one. What is left is narrowed to its own hashes |

In whole benchmark runs of 50 moves under 1,500 requests a second, the sweeps of all four sites had to copy rows 10 and 6 times.

**What the proof needs**, and where each part is kept:

- *A replica that answers has forgotten nothing.* Its port opens only after its catch-up.
- *What it shows is on disk.* With a `batch` or `group` commit log a write is synced before it enters the memtable; with `periodic` the node syncs after the scan. A loaded file is synced before it is added.
- *It is a replica.* A node that has handed a shard over would show it as empty, and an empty source proves anything. It checks after the scan, and the mover asks for the layout again after the comparison.
- *The quorum lasts.* A joining node may have streamed before a load arrived, so each one raises the quorum by one. This has only a unit test: the local cluster never changes a ring.
- *The rows are intact.* Both sides check every checksum. The digest is a 64-bit sum over hash, timestamp, tag and checksum.

A comparison costs 8.5-14.5 µs a row in a site, about half of a load (0040).
