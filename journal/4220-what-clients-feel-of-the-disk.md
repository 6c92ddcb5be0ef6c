# What clients feel of the disk

**The problem.** A batch took writes' p99 to 2.5 times that in held slots, most of all after the last promotion ([4162](4162-what-the-fixes-of-0-7-0-cost.md)).

**A probe without Decant.** Three threads appended and synced together, 500 times a second, and the second to finish counted. Other work took turns of 0.6 s beside them, on ext4 with `discard`, on a virtual disk that other programs used too. Each figure is from one run.

| beside the syncs | MB/s | p90, µs | p99 |
| --- | --- | --- | --- |
| nothing | | 666 | 921 |
| files written in parts of 512 KiB | 189 | 729 | 1,110 |
| **the same, and read back** | 189 | 1,154 | 2,950 |
| parts of 128 KiB, evenly | 184 | 762 | 24,441 (probably the host) |
| the same, each between two syncs | 189 | 661 | 925 |
| and read back in that way | 189 | 686 | 1,435 |
| **deleting files** | 687 | 3,509 | 11,957 |
| cutting 1 MiB off at a time | 692 | 899 | 40,226 |
| *A second run:* nothing | | 879 | 1,999 |
| deleting a file of 5 MB every 20 ms | 308 | 1,362 | 5,681 |
| cutting 256 KiB off at a time, between syncs | 304 | 962 | 2,877 |

The wrong guess was that writing hurts. It is the reading back, as the kernel reads 8 MB ahead, and freeing blocks, which takes this disk half a millisecond a MiB.

**Built.** `Slices.beforeDisk` has each part wait out a client's sync, for 2 ms at most. `SlowDeletes` holds a file open while RocksDB deletes it, and then shortens it in steps. RocksDB's own paced deletion was not tried: it cannot wait for a gap, and leaves files of erased rows under other names.

**In a real cluster neither showed a clear gain by itself.** These are writes' p99 in ms, on 32 cores at 3,000 requests a second, with settings in turns within one warm cluster, and only 6 to 18 s of each.

| | held | without | with |
| --- | --- | --- | --- |
| Waiting for gaps, at 2 cores a node | 5.7 | 6.2, at 80 MB/s a node | 6.4, at 62 |
| Slow deletes, during the disk work | 5.5; 6.6 | 5.6; 5.2 | 5.8; 5.3 |
| Pieces of 16 MiB for 8, at one core | 4.9 | 6.2 | 5.1 |
| The idle class, at one core | 4.9 | 6.0; reads 3.2 | 6.2; reads 3.0 |

A purge's deletions last about a second, which such short turns may have missed. So both are kept on the probe's evidence alone. Slow deletes make a batch's disk work last 25 to 55 s.

**What stalls a node,** by `decant_stalls_seconds`, in ms of each second at 99 MB/s a node: ingests 112, syncs over 2 ms 36, the loop's turns about 10, and the collector 3. While held, all together took 5. Requests were not matched with stalls one by one.

**An ingest still stops its replica's writes for about 5 ms.** It makes five syncs in a row: the MANIFEST, the file, the folder, and the MANIFEST twice more.

| option | verdict |
| --- | --- |
| The three replicas take turns by the wall clock, 20 ms each | Tried in a throwaway patch: 5.2 against 6.2 at one core, and 7.2 against 6.4 at two. Dropped |
| Ingesting beside writes, which would leave one of the five syncs | Not built. The proof, the seals and the dropping of files all rest on the writer's order |
| The log on another device | Not tried: no machine had two |
| Slices of 100 µs | They last 1 ms. The idle class already gives way at once, and each wait costs CPU |
