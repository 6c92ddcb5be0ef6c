# 2200. The long scenarios, and a full soak

[2100](2100-the-long-scenarios-on-five-cores.md) left 21 long scenarios and both soaks owed. All 21 passed, and so did `soak-rings` at its full size. Each ran once, with limits, timings, workloads and the seed unchanged.

**Most had 5 to 7 cores, where the long form asks for 8.** The rate follows the cores, so it was 100 to 140 requests a second. Up to four clusters shared 16 cores, and the code changed between the runs.

| commit | passed |
| --- | --- |
| 53ef2a98 | `soak-rings`, `new-credentials`, `backlog`, `erasure`, `long-lag`, `upgrade`, `two-bad-disks` |
| 349c53f4 | `bad-disks`, `two-bad-disks-wide`, `retire`, `overload`, `stranded` |
| 8f90eda9 | `bad-disks-wide`, `ghost-promotion`, `kill-each-step`, `lost-logs`, `site-crash` |
| a1ee7b5f | `stranded-lost`. An earlier run was stopped as it began, to free memory |
| 43154022 | `old-disk`, `full-disk`, `rush`, and `soak` with **414 moves of its 5,000** |
| 6bbdb7ad | `lag`, `planted`, `site-reboot`, `paused-node`, `empty-disk`, `new-machines`, `lost-rack` |
| 00c3dc92 | `reads`, `rounds`, `given-up-node`, `dead-destination`, `full-destination`, `woken-mover` |

| scenario | figures |
| --- | --- |
| `soak-rings` | 5,022 moves and 402 faults in 50 minutes. No violation in 906,194 reads and 128,096 writes, and none of 4,476 retired copies kept a row |
| `new-credentials` | On 8 cores of its own, none of 104,425 requests failed. The full compiler took 2.8 and 3.4 of those cores in two samples, as every process starts three times. The quick one was not tried |
| `backlog` | The cut's writes were read back after 33 s, of 60 |
| `overload` | It served 5,870 requests a second of 20,807, and recovered in 10 s |
| `site-reboot` | The sites served 18.5, 17.5 and 19.8 s after their return, of 30 |

## What a soak costs

On six cores `soak-rings` promotes about 125 moves a minute, and leaves them partly idle while a fault holds the moves up. With `stranded` on the same cores it made 62.
`soak` has three replicas in each site, and makes 60. The profiles of both are flat. The other 33 scenarios took 173 minutes together.

## Found in profiles and logs

- **Comparing two lineages took time with the square of a table's moves.** Lineages were in 5 of a node's 344 samples after 65 moves of each table, and in 92 of 556 after 195. A storage is now found by halving. Its gain was not measured, and lineages are still not pruned.
- The scrubber's new look into a file read the replica's own column without its merge operator. It stopped early there, and a cluster logged 633 warnings in five minutes. That is mended, and `MisplacedBytesTest` fails without the fix.
- **Open:** for minutes after a server was killed, every handshake of its site is logged as `handshake-outwaited`, a warning, though it takes a few milliseconds. Three scenarios take that event as evidence, so it was left as it is.

A wrong guess: `backlog` spends two minutes in its last checks, which we took for a slow repair. By the code, the lab asks for each shard of the 8,000 tables there, one at a time.
