# What a piece of a fill waits for

**The question, which one machine cannot answer.** On the rig a batch ran at 37 MB/s with idle cores, and a larger budget hardly helped ([4361](4361-where-the-time-goes-after-the-first-changes.md)). There every wake-up, call and sync takes milliseconds. In which stages do pieces wait on those machines, do the changes below remove that, and what binds then?

## On one machine first

A library that was preloaded into every process added a random wait, of 1.5 ms on average, to each wake-up and sync. Six nodes then moved 1.1 GB in 100 tables on five cores. Each line has the changes above it, and gives the third and later batches of new JVMs. The cores were nearly full, so these figures show little.

| | s | a piece's ms: delivering; staging |
| --- | --- | --- |
| Receivers no longer wait for the one that reads back ([4400](4400-a-fill-is-read-back-through-the-database.md)) | 19.1 | 346; 83 |
| Slices book their turns. Files are written and checked in parts of 512 KiB for 128, and the next is fetched meanwhile. Receivers begin 25 ms apart, for 100 | 15.9; 16.3 | 215; 37 |
| A small table keeps its place in the mover's lane | 17.3 | 331; 53 |

The last change gained nothing there, as those tables' chunks were too small to wait for a lane. It was not timed by itself elsewhere.

**The budget's queue was a convoy.** Each slice of 1 ms was woken by the one before it, so a node did one slice for each wake-up, whatever its budget. That fits the 0.4 cores which the rig's nodes had used. Now a slice books its turn and sleeps by itself. Six spinning threads with a budget of two cores used:

| a wake-up takes | woken by each other | by themselves |
| --- | --- | --- |
| no longer than usual | 1.96 cores | 1.97 |
| 1.5 ms more | 0.73 | 1.98 |
| 3 ms more | 0.40 | 1.96 |

**Files share ingests.** The rig's batch brings a replica 300 to 600 files, and each stopped its writer for 13 ms or more. A rest of seven times its length now follows an ingest, and the files that have come meanwhile share the next. That adds 40 to 70 ms to a piece. Its gain for clients was not measured by itself.

**Wrong guesses.** I expected thousands of tiny pieces from splits into 256 shards. But a piece ends only where a *group's* shards do, so a site has 1,200, of which 1% are no files. Sending each file's checksum, in place of the receivers' check of its blocks, would save 0.5 µs a row, and was not built.

**A rebuild was bound by round trips too,** at one page of 240 KiB each. Its pages now grow with the time that the last one took, from 4 ms on. These are MB/s for one replica of 600 MB. Those beside clients had 400 requests a second, whose p99 rose by at most 1.35 times.

| | before | pages grow from 2 ms | from 4 ms |
| --- | --- | --- | --- |
| Beside clients | 169; 196 | 177; 169, at 1.5 times the p99 | 191; 201 |
| With slow wake-ups | 50, without clients | 135; 137 | 111; 107 |

Files that the source builds would move 8 core-seconds a GB from the new, idle node to one that serves clients. Only copying RocksDB's own files would do better, and that needs a new port.
