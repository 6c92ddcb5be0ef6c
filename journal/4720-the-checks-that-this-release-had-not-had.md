# The checks that this release had not had

**The problem.** The last check comes too late to mend anything. So the parts of it that had not run on this release ran early, on six cores, by someone who wrote none of what they test. **They found no lost write and no wrong answer,** and one stall.

| check | commit | result |
| --- | --- | --- |
| 106 cases of earlier reviews | f28e0940 | 104 ok, none unsure. **Two failed, and are out of date:** see below |
| The 107th, `busy-cores-starve-a-move` | 3050d732 | **Failed, and was right:** see below |
| The outside check of [4380](4380-the-promises-checked-on-the-faster-moves.md) on three rings, seed 7202 | 3050d732 | No violation in 72,153 requests, 248 promotions, 39 faults and a retirement. Nothing was late. It made no restore |
| `long-lag`, of 10 minutes, seed 7201 | f28e0940 | Passed. None of 85,133 requests failed, and every move had ended 17 s after the lag |
| The long `home`, `backups` and `week`, seed 7203 | 3050d732 | Passed, with 97, 49 and 48 moves |
| The long `archive` | 3050d732 | **Stopped, with no verdict:** see below |
| Folders and a backup of 1827d500, which CI does not open | f28e0940 | Whole, by `FROM_COMMIT=1827d500` and `folders-of-0-5-0-open-whole` |
| `collections-of-0-6-0-end` | f28e0940 | ok |

The scenarios had six cores where they ask for eight, and so 120 requests a second.

## A move beside programs that fill the cores

With four busy programs on two cores, 20 MB had not moved after 150 s. **The first guess was a crowded machine,** as other tests shared those cores, and two more runs did pass. But the move's thread had left the idle class as it should, and still ran for only 0.18 s in 16, where each of those programs got a third of a core. It stood in the `sched_yield` of [4421](4421-the-idle-class-does-not-give-way-at-once.md): after every 60 µs it gave a whole turn away.

| | seconds for 20 MB |
| --- | --- |
| 1827d500, whose threads stayed in the idle class | 124 |
| 3050d732 | over 150, 94, 44, over 60 |
| **No offer while the idle class is known to starve** | 11, 11, 11 |

The runs shared their cores with other tests, to a varying degree. `by-hand/busy-cores-starve-a-move` fails without the change. What it costs clients on a node that they themselves keep full was not measured.

Not chosen, and not built: to offer the core only in the idle class, or less often after a costly offer. Both would change what was tuned on machines that do not starve. **So a node without `LimitNICE=20` still has this stall,** by argument: it never enters the class, and never learns that it starves.

## The two cases that are out of date

- `every-call-on-record` sends conditions in both sites, and got `409 not-home` 775 times. A copy whose tables have the home `any`, as in CI's twin, says ok.
- `render-revives-first-token` takes any mention of the token's digest for its admission. All 20 were in `revokedTokensSha256`, as already in 0.6.0. A copy that looks at `bootstrapTokenSha256` says ok.

## The long `archive`

It got through the move in, a lost disk and the bucket's outage, in which the table beside it failed none of 2,655 requests. Its scan after the outage had not ended in five minutes, and leases lapsed. A run of all unit tests had begun on its cores just before, and in one sample the cluster had 1.2 of the six. That is the likely cause, but a slow recovery from the outage is not ruled out. Its record was not checked.

## Two changed tests

9d1f9aaa and the later wait for an operator's deletion, both in [4700](4700-the-last-failing-seeds.md), were read. The first is as strict as before, and the second stricter.

## Not run

The other 44 long scenarios, with both soaks. The outside check's three other shapes. New seeds, a fresh clone, and what CI plays: the rolling restart from 1827d500, the folders of 7a7b6a39, and the release archive.
