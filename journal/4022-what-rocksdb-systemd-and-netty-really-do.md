# What RocksDB, systemd and Netty really do

A review read their sources, and found places where Decant's comments or options assumed something else. None had shown in a test.

## RocksDB recovered from a full disk by itself

`max_bgerror_resume_count = 0` was meant to turn its recovery off. That covers only errors that RocksDB calls retryable. After "no space" another thread flushes as soon as there is room, while the replica, which has seen the error, closes the database.

| option | verdict |
| --- | --- |
| Let RocksDB recover, and keep the database open | Two ways back from an error, and the rarer one is tested by nobody |
| Give it no `SstFileManager`, which does the recovery | An opening always makes one |
| **A listener that vetoes it** | Chosen: `RecoveryVeto` |

RocksDB's Java binding knows only four of the eight reasons for an error, and throws on the others before the listener is called. By its source the native side then reads false, which is the veto, and prints the exception. That was not run.

The test needs no mount: the next files' names are links to `/dev/full`. Without the veto, writes worked again unasked.

## Every ingested file was written again after 30 days

RocksDB rewrites a file of the last level to set its sequence numbers to zero. An option had put that off by 30 days, and a comment said "never". So a month after a move, every replica would have written the whole table once more, with no gain. The delay is now the greatest that RocksDB takes. With RocksDB alone and the clock 400 days ahead, 20 of 20 ingested files were rewritten with the old delay, and none with the new.

**What that rewrite also did:** it dropped old versions that a snapshot had kept in the last level. Those now wait for the next compaction of their range. Purges and erasures never relied on it, since they compact their ranges themselves. RocksDB's `ttl` of 30 days stays. It moves only files above the last level, once, and so does free overwritten rows.

## A small node had three compaction threads, not two

An opening raises the shared pool to what one database may use. That figure now follows the pool. Nodes of six cores or more are unchanged.

## Listing the files holds RocksDB's mutex

`FileWatch` lists them up to once a second while they change, and the loop's snapshots wait for that mutex. Measured with RocksDB alone and tiny files, 21 times each, on four busy cores:

| files in one database | as for | a listing | a snapshot's wait: median, worst | opening |
| --- | --- | --- | --- | --- |
| 1,600 | 100 GB | 0.7 ms | 0.3 ms, 3.9 ms | 0.4 s |
| 16,000 | 1 TB | 5.5 ms | 2.7 ms, 5.4 ms | 1.2 s |

So a node's loop can stand still for 0.3% of the time for each terabyte. Nothing was changed: rarer listings would let a replica vote longer with a deleted file. At 4 TB it would reach the p99, and listings should then be spaced by their cost. Keeping all files open stays, as [the sizing](../docs/deploy.md#sizing) says.

## A node that could not vote held up its host's boot

A storage node tells systemd that it has started only once it votes, and `multi-user.target` waited for that without a limit.

| option | verdict |
| --- | --- |
| Tell systemd once it listens, as the review advised | `systemctl restart` on one host after another would then take two replicas out at once |
| A limit on the start | systemd would kill a node that is catching up |
| **Take the unit out of the target's order** | Chosen: `DefaultDependencies=no`, with the other defaults repeated |

`systemd-analyze` shows the same dependencies as before, less `Before: multi-user.target`. No host was booted with it.

## Netty's search for leaks was off in tests too

It stays off in production. The unit tests of `wire` and `server` now track every buffer, and fail after a leak. Every process that a test starts tracks one in 128, and logs a leak as `invariant-broken`, which fails its case or scenario. Tracking all there would record a stack for each buffer, and CI is short of CPU.

**Cost** to a request or a move: none of these adds work to either (by reading).

## An aborted compaction is forgotten

The test of holds that come and go hung in a whole run. A database had four files in level 0, and no compaction running or pending. RocksDB 11.8.1 scores its files again after a compaction that has failed, but not after one that was aborted, so nothing happened until the next flush.

The first guess was the smaller pool of threads. That only made it likelier: on a crowded machine the test hung in 7 of 12 runs with two threads, and in 1 of 10 with three. A node now sets an option before it resumes such a database, which makes RocksDB score it. None of 20 runs hung then. Two failed at the test's last line, which looked at a gate a few milliseconds before its thread had woken, and now waits for that.
