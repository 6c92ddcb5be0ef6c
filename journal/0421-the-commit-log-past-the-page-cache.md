# The commit log goes past the page cache

**Problem.** Cassandra maps each segment, and after every sync tells the kernel to forget what it wrote. So each write faulted pages in, and each sync write-protected them,
wrote them and dropped them. In one profile the syncing thread took 16% of the JVM's CPU, and the faults while appending more on top. The method is in [0420](0420-threads-that-sleep.md); each slot began a new segment of 8 MiB.

| option | run | CPU | disk writes | writes' p50 | writes' p99 |
| --- | --- | --- | --- | --- | --- |
| **direct writes** (`O_DIRECT` and `O_DSYNC`), over the mapping | 2 | **0.86 ± 0.05** | 1.15 | 0.88 ± 0.07 | 0.94 ± 0.13 |
| segments filled with zeros beforehand, so that a sync changes no inode, over direct writes | 2 | 0.97 ± 0.05 | 0.86 | 1.02 ± 0.07 | 1.08 ± 0.13 |
| the writing thread syncs by itself, and wakes no other | 2 | 0.96 ± 0.04 | 1.02 | 0.96 ± 0.06 | 0.91 ± 0.11 |
| | 3 | 1.00 ± 0.03 | 1.02 | 0.99 ± 0.04 | 0.89 ± 0.12 |

Filling showed nothing, even with most of its own cost left out, and would write every byte twice. These machines' ext4 has no journal: with one it may pay.
Syncing in place was our best guess, as it spares two wake-ups a write. Its p99 may be a little better, but not beyond the noise, and an interrupt of any writing thread would close the log's file. Neither was kept, or committed.

**The node tries the file system first.** Cassandra's `auto` asks only for the block size, and then fails to start where direct writes are refused, as by tmpfs before Linux 6.6. With blocks over 4 KiB each sync would write too much.
In both cases the log stays mapped. Direct writes cost up to three buffers of 32 MiB outside the heap.

Cassandra does not look whether a direct write was short, as one may be on a full disk. The next one then fails and ends the node, and `CommitLogCheck` finds the torn section, so the node catches up. That is by reading, not by a test of its own.
