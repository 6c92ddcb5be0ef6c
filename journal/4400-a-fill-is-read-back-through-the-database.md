# A fill is read back through the database

**The problem.** After [4201](4201-a-fill-is-verified-by-the-verifiers-log.md) no replica read a fill's rows after their ingest. A bug in ingesting would meet the same file on all three, and be promoted.

| option | verdict |
| --- | --- |
| The reading receiver sums the span after its ingest, in place of parsing the file before | It costs nothing more. But a row that the *builder* has garbled is then in the database before anyone notices, clients' writes may have merged with it, and nothing takes a row out of a shard |
| That receiver does both | The other two wait even longer for it |
| **The builder parses its own file, and one receiver sums the span after its ingest** | Chosen. It is one more scan of each row, about 2 µs, and no receiver waits for another |

**Others' rows in the span.** A file is ingested only into a span that is vacant, and in which no key has been queued for a change. The snapshot is taken in the same turn of the writer. So it must show exactly the file's rows, whatever comes later. A receiver that has to merge the rows one by one does not count as having read the piece back.

**No receiver has to wait,** because the verifier hears of a piece only once one has read it back. Any other piece is verified by digests, for which all three read it through their databases.

**A row whose key was altered** is replaced by no mending, and digests used to skip damaged rows. A move's verification now refuses a copy with a damaged row that the source lacks, so such a move stalls until it is cancelled. So does one whose repeated piece meets an altered document.

`VerifiedFillsTest` has all three databases hide a row, alter a document, or alter a key, and then reads each disk. A wrong guess: a slow receiver that also read back showed no headway for so long that it was taken for stuck. A piece now counts at its ingest.

**A bug that this brought.** A builder ends a file amid its scan wherever the receivers already have a row. It then read the file with the scan's own buffers, and so garbled the row at hand. Sums, checksums and digests refused or mended such rows, but a move could stall. The simulator has no such buffers, and an outside test found it within an hour. `RocksImagesTest` now finishes a file amid a scan.
