# What the first fixes of 0.5.0's bugs cost

7a7b6a39 and 8af253c1 ran in turn, three times each, on a quiet machine of 32 cores. The second has the fixes up to 2711, but for 2550, 2570, 259x and 2640. No fix was measured by itself. No request failed, and no promise was broken.

| `lab bench move --megabytes 500 --rate 2000` | before | after |
| --- | --- | --- |
| MB/s | 27.1, 33.0, 30.2 | 26.4, 26.2, 29.2 |
| CPU for a row, µs | 342, 317, 325 | 337, 343, 339 |
| the servers' part of that | 12.5, 13.5, 13.8 | 14.8, 16.6, 16.7 |
| writes' p99, ms | 13.7, 14.0, 13.5 | 17.5, 19.2, 13.1 |

| `lab bench requests --rate 6000 --megabytes 50 --turns 2` | before | after |
| --- | --- | --- |
| CPU for a request, µs | 1,436, 1,051, 1,027 | 1,070, 1,045, 1,065 |
| reads' p99, ms | 1,024, 3.95, 3.8 | 4.4, 4.15, 4.2 |
| writes' p99, ms | 1,292, 7.2, 6.75 | 7.95, 7.4, 7.3 |

By the medians, moves are 13% slower and take 4% more CPU, and requests take 1% more. Those ranges overlap. A busy host spoiled the first run of requests.

## Tests that were changed

Someone who wrote none of them read the changed checkers, stories and cases. Three changes were laxer, and were put right: the simulated operator's `go-on` for a new site (2550), `History`'s floor after a read that met a real marker, and a storm that no longer removed a rack's last node.
These remain to be made stricter: the operator removes every kept folder unchecked, a needless `reservation-overtaken` or `doubted-rows-kept` fails no run, and no story needs an erasure's second count of markers.

Three tests in `BatchTest` called a server one second after the catalog had lost its power and a disk. They now wait a lease more, which is the cost that 2632 names.

`ExpiryTest.theDeletedTablesOfOneNameExpireSideBySide` has a fixed seed, but fails on 2 of the first 13, so any change can tip it. Under its random stalls one table was purged 0.1 s before another's last expiry. Without the stalls it also passes on a mover that takes one task at a time, so that is no replacement.
