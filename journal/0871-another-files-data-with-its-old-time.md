# Another file's data was believed if it kept its old time

**How it showed.** By reading, after [0870](0870-a-change-in-a-short-pause-was-excused.md). The same copy needs no pause: under a running node it comes before the last beat.

**Cause.** A chunk's checksum lies beside it, and says nothing of its file. So a start reads data through if it was written after its SSTable's checksums. But `cp -p` and `rsync` keep the older time.

**Fix, in part.** Data of up to 256 KiB is also read if its change time is later, which no copy can keep. A file of one chunk is the likely victim, since any other's chunk lies at the same offset.

**What is open.** A load's change time is late too, as its staged link is deleted afterwards. To go by that time for every size would read terabytes at each start.
And no start helps a node that runs on: it believes such chunks until it rereads the file. That needs a checksum for each chunk apart from the file, a new format and a patch of every read, and was not built.
A row that is read with another file's timestamps fails its document's checksum. One that is missing is not noticed.

**Tests.** `DiskCheckTest.soIsSmallDataThatKeptAnOlderTime`. `soIsLargeDataThatKeptAnOlderTime` is expected to fail.

**Cost.** Each start reads the data of its small loaded files.

[1040](1040-a-chunk-was-believed-in-any-file.md) has since closed what was open, and goes by no change time.
