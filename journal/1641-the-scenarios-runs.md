# The scenarios' runs on the own store

No run had a wrong answer or lost a write. **The long `new-credentials` failed four times, and passed only on later code.**

A long form asks for 8 cores of its own, and none had them: the clusters got 2 to 6 each, on a machine whose other work kept it full. The rate of requests follows the cores that the scenario sees, so it was 100 or 160 a second.
The code changed between the runs, and most were not repeated on the last commit. A commit with a star was run before a rebase, on a slightly earlier base. Limits, timings, workloads and the seed are those of 8daf97dd.

## Changes to the scenarios

| scenario | change |
| --- | --- |
| `lost-hints`, `stranded-no-hints` | They are now `lost-logs` and `stranded-lost`, with the steps of [1561](1561-the-fault-scenarios-on-the-own-store.md). The second checks that bytes were really lost |
| the four of bad disks | A fault that is meant for a file of rows waits until there is one, and no longer takes another kind of file |
| `cut` | The sites must also agree within 60 s of the healing |
| `site-reboot` | It is new. A whole site loses its memory, and must serve every table within 30 s of its return. Writes that were not synced survive it |

None was dropped, and none sets a greatest rate. The rules that `lag`, `stranded` and `dead-destination` had bent are checked in [1701](1701-the-departures-from-the-design-checked.md).

## The short forms

Each passed at its first run, with the lease and load of a large machine.

| commit | scenarios |
| --- | --- |
| c25f38d7 | `stale-servers`, `lag`, `stranded`, `stranded-lost`, `planted`, `woken-mover`, `rolling-restart`, `dead-destination`, `full-destination`, `flapping`, `clocks`, `retire` |
| 0afe1b48 | `ghost-promotion`, `kill-each-step`, `lost-logs`, `site-crash`, `paused-node`, `empty-disk`, `old-disk`, `full-disk`, `bad-disks`, `two-bad-disks`, `cut`, `backlog`, `rush`, `site-reboot` |

The short `overload` passed in a run of all tests. In another such run **the short `paused-node` failed**: 30 of 52 retired copies were still sealed, and not purged, about 6 s after a dead node was ready again. The shards that the check named were on that node.
Movers look for such copies every 10 s, and a repair only begins their purges, while the check looks once. On Cassandra it asked only a quorum.

## The long forms

| scenario | commit | verdict |
| --- | --- | --- |
| `long-lag` | 3cafaf5e | passed. Every move had ended 27 s after the lag |
| `cut` | 50f4d4b6 | passed. **The sites agreed 54.6 s after a cut of 10 minutes,** of 60, with three clusters on five cores |
| `backlog` | 50f4d4b6, 8981e175\* | **stopped twice, as it had collapsed**: [1640](1640-eight-thousand-creations.md) |
| `backlog` | e9e59283\* | passed. The cut's writes were read back after 54 s, of 60 |
| `stranded` | 7d94e65d | passed. That was before the fixes of 1701, and only `stranded-lost` ran after them |
| `soak-rings` | 8981e175\* | passed, with **2,024 moves of the usual 5,000**, and 218 faults |
| `soak` | 868447d6 | passed, with **1,206 moves of the usual 5,000** |
| `site-reboot` | ba203fef | passed. **The sites served 19.8, 22.2 and 20.4 s after their return,** of 30 |
| `rolling-restart` | e9e59283\* | passed |
| `two-bad-disks-wide` | ba203fef | passed |
| `paused-node` | ba203fef | **failed**: 429s, a p99 over three times normal, and a lapsed lease. See below |
| `paused-node` | 7a019f26 | passed, with no fix in between |
| `retire`, `lag`, `dead-destination`, `rush`, `overload` | 868447d6 | passed |
| `kill-each-step`, `lost-logs`, `empty-disk`, `old-disk` | 7a019f26 | passed |
| `two-bad-disks` | 91f7da44\* | **failed**: a damaged file was not found. See below |
| `two-bad-disks` | d0864fe5\* | passed |
| `bad-disks-wide`, `planted`, `woken-mover`, `full-destination`, `stranded-lost` | 4086a0b1 | passed |
| `full-disk`, `bad-disks`, `ghost-promotion`, `site-crash`, `clocks`, `flapping`, `stale-servers` | d0864fe5\* | passed |
| `new-credentials` | 7a019f26, 91f7da44\*, 4086a0b1, d0864fe5\* | **failed all four times.** See below |

Some runs were stopped with no verdict, to free memory or cores: a first `soak`, `cut`, `lag`, `clocks` and `stranded-lost`.

## `paused-node`

Tests of a higher priority took all cores during the first run. Reads had a p99 of 2.7 s before any fault, and a cluster beside it slowed tenfold in the same minutes. On a calmer machine that p99 was 90 ms, and 39 ms with a node paused.
So we take the failure for starvation. A second run does not prove that.

## `two-bad-disks`

A byte changed in a file of a site's catalog that nobody read. The node first checked a file an hour after its start, and then one an hour, where the scenario waits 120 s.
A round of all files now takes 30 s for a replica of up to 128 MiB, and grows with the square of the size, up to the two weeks that it always took.

## `new-credentials`

It restarts every process three times, with TLS, and 99.9% of the requests must succeed.

1. **Fixed: a restarted node said that it was ready while it lacked shards.** Its neighbour then went down in turn, and 29 requests failed in a step that allows 19. At its start the node asked each neighbour once, with a timeout of 1 s, and gave up in silence. That is the likely cause, though no log shows it.
   It now tries three times, for 5 s each. `FollowingTest` fails without that.
2. **Open: a fill that is under way as a node returns.** It ends on the two neighbours alone, after the node has said that it is ready. If one of them then stops, that shard answers 503 until the node has copied it: 39 requests in the last run, over half a minute.
   Either the step `created` should wait for every replica that answers, or a planned stop for its neighbours' copies. Neither is built. Since c490c910 a client's request starts that copy sooner, which no run of this scenario has tried.
3. **Open: TLS on few cores.** With the quick compiler alone, 71 of a node's 129 samples were in AES-GCM, and in the second run no move ended within 120 s, before any fault. So a local cluster with TLS now gets the full compiler.
   **No run shows that this helped.** The last two shared their cores with all other tests, and had a p99 of 18 and 38 s before any fault, against 6 s in the first run. Most of their failures were clients' connections and handshakes.

On c2d0f3d1, with all 32 cores shared with the other tests, it passed: 699 moves and 281,433 requests. In its third step 14 requests for documents of mixed sizes got 503, and the p99 was 9 s before any fault.
That run had both newer code and more cores, so it does not show which helped. It still needs a run on 8 quiet cores, with each compiler.

## Streams under overload

Whenever a cluster was starved, streams between sites were begun anew again and again, 488 times in one run of three minutes. A page that is only slow looks like a lag that has ended, and is then read once more. This is open.

## The main job, on four sites with three nodes in each of two rings

All three ran once, on d0864fe5\* and on shared cores, so their times mean little.

| what | result |
| --- | --- |
| `./decant demo` | Every promise held, and none of 31,258 requests failed |
| `lab bench move --separate-rings --megabytes 150 --rate 200` | No violation in 1,033,630 reads and 242,506 writes, and no failed request. It moved 4.9 MB/s |
| A held move and its cancel, a move and its rollback, and a move that retains nothing, of 40 MB under checked traffic | None of 15,119 requests failed, and no answer was wrong. The cancel took the cold ring's disks from 226 to 3 MB, and the last purge took the hot ring's from 387 to 40 MB |

The last one's check exited with 1. It was asked for one copy at the end, and the rollback's old copy was still retained, as it should be for a day.
