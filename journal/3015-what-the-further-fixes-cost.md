# What the further fixes cost

7a7b6a39 and 4045a03b ran in turn, three times each, on a machine of their own. The second lacks 3100 and later, and the simulator's finds from 2962 on. No fix was measured by itself. No request failed, and no promise was broken.

| `lab bench move --megabytes 500 --rate 2000` | before | after |
| --- | --- | --- |
| MB/s | 22.1, 31.0, 34.5 | 29.0, 32.2, 31.0 |
| CPU for a row, µs | 422, 335, 309 | 367, 325, 338 |
| writes' p99, ms | 18.5, 13.5, 12.6 | 15.2, 14.2, 15.6 |

| `lab bench requests --rate 6000 --megabytes 50 --turns 2` | before | after |
| --- | --- | --- |
| CPU for a request, µs | 1,231, 1,095, 1,115 | 1,118, 1,159, 1,054 |
| reads' p99, ms | 5.7, 4.1, 4.05 | 4.2, 4.6, 3.95 |
| writes' p99, ms | 9.45, 7.45, 7.0 | 7.45, 7.7, 7.5 |

By the medians, moves are as fast and take 1% more CPU, writes' p99 beside them is 13% higher, and requests take the same. A busy host probably spoiled the first run of each "before", which flatters the fixes.

## Leads that outside tests of these fixes left

None was run.

- A promotion that is overtaken, or that an earlier release confirms, can still leave a proof without its vector (3100). `carryAgain` needs every former primary, and `repair reopen` releases no proof of a switch.
- Nothing reads the `heard#` rows of 5c2396e1, and a hearing between two releases leaves no voucher. Nor does a mirror that is sealed unfilled everywhere. An erasure may then wait for `doubted/`.
- `FileEraser`'s `kForceOptimized` may skip files of a compaction that began under an older snapshot. A full disk may never clear `aside/`.
- Added sites sort by name, so once all founders are retired a later addition can change which site is first.
- A collection stalled while a joining site was cut off. In a cut after a loss of power, `give-up` does not say that it needs `go-on` first.
- An upgrade that is killed in step 2 may keep its blocker while a site is lost.
