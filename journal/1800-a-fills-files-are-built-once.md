# A fill's files are built once

## The problem

[1760](1760-the-first-moves-were-three-times-slower.md) left a machine that was 8 cores busier during a move, for no known reason. So the CPU of every thread was read from `/proc` during
`lab bench move --megabytes 500 --rate 2000 --warm-up 20 --quiet 8`, less what the same thread took in the quiet window. The JVMs logged their pauses. Each column is one run of 1f396deb, on 32 cores.

| | on the disk | on tmpfs |
| --- | --- | --- |
| MB/s; µs a row | 13.6; 578 | 18.8; 412 |
| p99 ratio of reads / writes | 3.01 / 3.44 | 3.58 / 3.93 |
| CPU s of the copy's own threads | 83 | 70 |
| of the nodes' loops; writing threads; other workers | 58; 33; 22 | 33; 11; 16 |
| of the movers' loops | 22 | 13 |
| of the full compiler, in nodes and movers | 22 | 23 |
| of compaction | 11 | 12 |
| the nodes' pauses over 1 ms, and their mean | 240, 9.6 ms | 388, 9.0 ms |

So the disk did not make clients slow. A piece of 8 MiB was copied several times on the loop of its sender and of each receiver, and its rows lived as objects through collections.
In a profile of one site, building the files three times was over half of the copy's own CPU.

**The roofline.** By that profile a row of 1 KB costs about 6 µs to build into a file, and 2 µs to scan. A site needs one build and five scans: the load, the digests and three read-backs.
That is 64 µs in four sites, before the network, the disk or any step of the protocol. The target of 90 µs leaves those 13 s of CPU for the whole benchmark.

## What was built

- **The source builds each file,** in a `memfd`, with the target's compression. A receiver only writes it, checks it and ingests it.
- **It crosses in parts of 240 KiB,** each of which is on the disk before the next is written. A clone's pages are now as small.
- **Receivers take turns,** so that two of three are not ingesting.
- **Scans look at rows in place.** The load, the digests and the read-back make no object of a plain row.

The rule against hiding a newer row is the same, and now lies in `Rivals`. A file is ingested only if a snapshot shows no row in its span, and no key there has been queued since. Otherwise it is taken apart and merged as before.
To keep that rare, the source first asks which keys the receivers have, and cuts there. It also leaves a file's few logged rows to the verification, or streams would bring them to every replica just before its own ingest.

One file now goes to three disks, so a bit that flips in its builder could damage all of a site's replicas. Receivers therefore check every block first. A test that flipped each of a file's last 1,900 bytes found two holes in
`SstFileReader.verifyChecksum`: no checksum covers the global sequence number, and filters are checked only if there is a block cache. Either made the ingest fail as damage.

| one site on 8 shared cores, `--rate 1000`, one run each | before | after |
| --- | --- | --- |
| MB/s | 25.9 | 54.1 |
| CPU s of the copy's own threads | 17.0 | 9.7 |

The four changes were measured only together. [1801](1801-what-still-keeps-moves-noticed.md) has the runs in four sites.

## Not built

| option | why not |
| --- | --- |
| Ingest over the rows that are there, with a second file that puts them back | RocksDB would still flush the write buffer first |
| Let the read-back come from the kernel's cache | It would no longer see what the disk has, and the runs with it showed no clear gain |
| A quicker level of Zstd | Cold placements exist for their size |
