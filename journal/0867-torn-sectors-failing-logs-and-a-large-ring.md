# Torn sectors, a failing commit log, and a ring of 17 nodes in a site

None of these had been tried on real processes. Each ran once, on a machine at a load of up to 280 on 32 cores. No write was lost, and no answer was wrong.

The faults of disks come from `lib-device.js`, a disk with a volatile cache that is served through FUSE, beneath an ext4. Its cases are in `lab/src/test/cases/by-hand/`, which CI does not play: `lab/src/test/cases/run by-hand/NAME`.

## Torn sectors: `torn-sectors`

The whole data folders of a site's three nodes lie on such disks, and there is no other site. Amid writes and moves the power goes within a flush of each disk, and each sector of 512 bytes that was not yet flushed is left old or new by chance.
In every other round one node is paused first.

Six rounds tore 15 flushes, of 16 to 160 sectors. Every node came back as unproven, none as damaged, and all 1,752 acknowledged writes were there, after 30 moves.

The tears fell where the flushes were: mostly on the commit log and the file system's journal, and on SSTables or Decant's own files only by chance. So those were also read through.

| file | a torn write |
| --- | --- |
| an SSTable | is synced before its transaction commits, and deleted if that has not |
| `inventory` | can be only the last line, which has a checksum (`InventoryTest`) |
| `pulse`, `mileage`, `reach` | no entry crosses a sector |
| `checksums/` | fails its own checksum, and the SSTable is rewritten |
| the change log | is begun anew after a reboot, unless it was synced at a clean stop |
| the commit log | could have been a section before the last: [0866](0866-two-sections-of-the-commit-log-in-one-write.md), now fixed |

Not tried: XFS, and a disk that garbles a sector or its neighbours.

## Errors on the commit log's disk: `commit-log-errors`

Two replicas have their commit logs on such disks, and the third is dead. Both disks then fail one write, or fail one flush and lose some of its sectors, or fail all writes. They are mounted again with no reboot.

In all six rounds both nodes ended, and all 1,480 acknowledged writes were there afterwards. In 3 of the 12 starts the node found the end of its log bad, and caught up as a damaged one: without a reboot it cannot tell a failed write from a lost one.
By the code, a ring's only node would then refuse to start, until its `pulse` in `run.dir` is deleted. That was [fixed later](0872-an-only-node-refused-its-own-failed-write.md).

## Reads that hang: `hanging-reads`

With [0862](0862-a-disk-that-hung-on-reads.md), the node was listed as down, a move ended without it, none of 321 reads failed, and the node served again by itself.

## 17 nodes in one site, and one in another

No mask, slot or array in the code is sized by the nodes of a ring. The one book of nodes, `DiskGenerations`, has 256 entries, and a node needs about a dozen.

With heaps of 256 MiB, three tables of 1 to 1,024 shards were moved three times under writes from both sites, once with a node dead. Then came a cut of a minute with writes on both sides, and a requested repair.
An emptied node caught up while a node that shares no data with it was dead. The first node, a seed, did so too, and was read with its neighbour dead. Every write that was looked for after each step was there, 8,100 in the end.

The logs had one surprise, which is harmless: three nodes' compactors met a table that was still being created, and tried again.
