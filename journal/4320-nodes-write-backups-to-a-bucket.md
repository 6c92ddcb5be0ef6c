# Nodes write backups to a bucket

## The problem

A backup was one client's scan, at 127 µs a row and 11 MB/s. That is four years for 1.5 PB.

## The design

A mover tells one replica of each shard to save it. The replica first covers its site's quorum. It then writes all rows, or, by the rule of a carry, only the keys that its log shows beyond the chain's mark. A file has 8 MB of rows, markers included, in Zstd blocks of 64 KB, and is named by its SHA-256. Rows merge, so a table is the merge of its chain's files in any order.

| choice | the other way | why |
| --- | --- | --- |
| Increments from the logs | New RocksDB files | In a prototype, sixteen rounds of 1% made 347 MB of those, against 67 MB of rows |
| A chain ends with each switch | Following the logs across moves | The prototype that did had 225 stale, 98 revived and 2 missing documents |
| Each chain's head is a row in the site's catalog | Reading the last point's manifest | The head is also the checkpoint: a mover that takes over finds the saved tables unchanged |
| Each point lists its chains' folders | Reading each file back once | A read-back says nothing of an object that is lost next week, which would spoil every later point. A listing costs one call for a thousand objects. It misses a flipped bit, which a check finds |
| Pruning goes by the bucket's manifests | By the catalog | A catalog that lost a row would delete a point's chains |

## What it costs

`lab bench backup --megabytes 300 --movers 1`: one site of three nodes on three shared cores, with 295,000 rows. CPU is that of all processes, less their rest. Each figure is one round, in order, and the first is on cold JVMs. The variants ran one after the other, and not in turns.

| µs for each of the table's rows | a full point | after 1% has changed | unchanged |
| --- | --- | --- | --- |
| A folder, with only the first compiler | 20.6, 17.9, 16.6 | 0.76, 0.68, 0.47 | 0.36, 0.25, 0.27 |
| A folder | 22.4, 12.8, 12.6 | 0.59, 0.57, 0.45 | 0.47, 0.31, 0.32 |
| A folder, scanning in place and joining the blocks once | 17.0, 10.5, 11.6, 9.4 | 0.90, 0.63, 0.33, 0.55 | 1.87, 0.63, 0.59, 0.21 |
| The same, to SeaweedFS through the SDK | 32.2, 15.9, 14.8, 14.1 | 1.21, 0.87, 0.97, 0.67 | 1.28, 0.46, 0.62, 0.52 |

The target of 12 µs is met in a folder, and **missed over S3,** where each byte also goes through MD5, a second SHA-256 for the signature, and a socket. Those run on the bucket's threads, outside the node's budget. They were not profiled apart.

A point after 1% wrote 1.0% of the bytes, and an unchanged table no object. Its CPU is 3 to 6% of a full point's, against a target of 2%. At this size that is 0.1 to 0.3 s, which is hardly more than an unchanged point takes, so a larger table has to tell.

Beside 600 requests a second, before the scan was changed, reads' p99 during a full point was 37, 31 and 50 ms, and in the quiet times before those 49, 26 and 15 ms. Other work shared the cores, and each quiet time had only 3,000 requests. **So the limits on p99 are not shown to hold.**

## What failed

- A point first waited while a promoted move had not switched, since a site may have lost the record of its switch. But a switch waits for every site, so a cut stopped the backup, as the scenario showed. The simulator had not, as it demands a point only once faults have ended. After 10 s a point now saves both storages.
- SeaweedFS failed concurrent puts with 500 in its first 15 s. Two guesses were wrong: that the first file was too small to need a volume, and that one volume would do. The tests now wait for all seven.

## What still binds

A mover checkpoints whole tables, so one that dies starts a table's full copy again. One mover runs a point, and builds its manifest of all tables on its loop. No point of more than ten tables has been measured.
