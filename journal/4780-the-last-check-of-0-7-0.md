# The last check of 0.7.0

A model that wrote none of Decant ran it, in 50 minutes on 32 cores. **It found no lost write and no wrong answer. It is not a clean pass:** the storm failed twice on a slow feed, 17 seeds failed, and much was not run.

The commit is 3cf26db0, unless a row says otherwise. 08ac1347 came during the check, and differs in the product only by the higher floor of the budget on a shared machine (e0090d4f). The simulator does not use that rule.

## Real processes

| check | seed | verdict | promoted |
| --- | --- | --- | --- |
| `by-hand/all-calls-in-a-storm` | 7305 | **Failed:** see below | |
| The same on 08ac1347 | 7315 | **Failed,** in the same way | |
| The outside check, `rings` | 7301 | ok, in 82,601 requests. The retired site stopped just over its 15 s | 225 |
| `three` | 7303 | ok, in 113,142 | 187 |
| `wide` | 7302 | ok, in 81,333 | 176 |
| `small` | 7304 | ok, in 83,086 | 193 |
| `small` on 08ac1347 | 7314 | ok, in 91,076 | 333 |
| The long `cut`, on 8 cores | 7310 | Passed, and none of 109,203 requests failed. After the healing the sites agreed in 9.3 s, and the waiting move was purged in 14.9 s | 43 |
| The long `archive`, on 6 | 7310 | Passed. Under a minute after the bucket's outage, the scans and the steps with a spoilt object had all ended. So crowded cores remain the likely cause of the stall in [4720](4720-the-checks-that-this-release-had-not-had.md) | 158 |
| `long-lag`, on 6 | 7310 | Passed, and none of 83,201 requests failed. Every move had ended 9.6 s after the lag | 6 |
| The rolling restart from 1827d500, movers first | | ok, and none of 20,253 requests failed | |
| Folders and a backup of 1827d500 | | ok | |
| 81 cases of earlier reviews | | All ok. `render-revives-first-token` ran as the mended copy of 4720 | |
| `./decant demo` in a fresh clone, on 2 cores | | ok, in 65 s after its build | |
| `mvn verify` in that clone | | ok, in 13 minutes 20 s | |

**1,321 moves, cancels and rollbacks were promoted in the outside checks and the scenarios.** That is far from a soak's 5,000. The simulator's seeds shared the cores of the rolling restart, the folders, the earlier cases, and six minutes of the lag, but not its end.

## The storm's feed is too slow

Both runs say `a feed misses no change`: 120 s into its last check, the feed of us-west still lacked 162 changes, and then 37. Each time a table had been moved to a placement without replicas in us-west. No other rule broke by itself.

- **In the first run,** the script was paused and the live feed read. It had 9,132 changes queued, mostly of bulk rows, and the five keys that the failure names were among them. It gave about 900 changes a second, and a page of 7 took 0.35 s. The pause then failed `a feed says that it has caught up` too.
- **It is not a crowded machine.** Seeds did share the first run's cores for the last minute of the 120 s. But those figures were taken without them, with the cores 41% busy, and the second run had cores of its own.
- **In the second run,** the feed said `caughtUp` 2.5 s after the limit.
- **It is not new, by one run each.** A scratch copy that prints the wait played seed 7315 again. That feed had every change after 92 s on 08ac1347, and after 100 s on f28e0940, from before the last tuning. Both runs said ok, which does not excuse the two failures. That all 162 and 37 would have come is likely, and was not seen.

The likely cause is that each page waits for several round trips to the site that has the table. That was not traced. [2140](2140-the-last-check.md) had the same symptom. CI's storms leave out the bulk rows, and so do not see it. The test is unchanged.

## New seeds

**7,961 ran, with 61,478 moves, and 17 failed.** They are 5,024 from 870000001, 1,437 with backfills from 2610000001, and 1,500 with archives from 3610000001. They ran in parts of 500, and the last parts were stopped, which leaves gaps.

| seed | its message | what its trace shows |
| --- | --- | --- |
| 3610000024 | P4: `west-cold1 waits for catching up … node east-cold1 does not answer` | A node died for good while another site was added. One group then has no quorum in either site. No node restarted, so the known issue on a new site's groups does not cover it |
| 870004277 | P4: `west-hot1 waits for catching up … node east-hot3 does not answer` | After an old disk and losses of power, a site waits for a node elsewhere that has died for good. Why that wait does not end was not found |
| 3610000235, 870002024 | P1: `a repair is not done` | In both a catalog node had died for good. The catalog's shards are then compared again and again, and no table's repair begins |
| 3610000489 | P4: `east-cold1 is still DRAINING` | All sites had lost disks beyond the limit. The cause was not found |
| 870000013 | erased: `feed f has yet to acknowledge the table's earlier changes` | That feed had already got its 410, and still holds the erasure |
| 3610000154, 870002902 | export: `the retirement of west, whose replicas this site has used` | Several sites were told to retire others at once. A retired one answers 503 for good for a table that it kept in another, which breaks R8 |
| 2610000171 | export: `table r3 is not whole yet` | Two sites retired each other, and then one began a restore. The retired site shows that table as being restored for good |
| 2610000155 | P4: `[east, south] remain, but west-s1 knows …` | Two sites retired each other. The one that lost still takes itself for the winner |
| 3610000522, 3610001047 | invariant: `east-cold1 loads more than 2 pages of rows at once` | A feed's `TwinFinder` reads large rows from an archive. The fix of [4700](4700-the-last-failing-seeds.md) does not cover that |
| 870000904, 870002050, 2610000553 | `it had not ended after 300 s of CPU` | The first two seem heavy, and not stuck: a replay of 75 s reached 29 and 39 simulated seconds, and the 300 s reached 68 and 98. None has a verdict |
| 2610000366 | P3: `the last order of r0 was CREATION …, but it ended on nothing` | **The simulator is wrong.** The order was on three disks, and it emptied all three. `CatalogLoss` took the one copy in the other site for safe |
| 3610000888 | backup: `point … is done, but the object … is missing` | **The simulator is wrong.** The point had outlived its `keep` of 20 s, and scheduled points had followed it. `BackupTraffic` knows only the points that it began |

The last two causes were confirmed with prints in a scratch copy. The others are read from traces, and nothing was mended. `--trace --trace` also crashes on 2610000366, with `a call of a class that is not listed`.

## Not run

- **What CI had just passed on the same code,** with 3,434 tests: the folders of 7a7b6a39, the rolling restart with nodes first, a move from the release archive, and the twins of the other 26 earlier cases.
- **Both soaks, and every other long scenario.** Only their short forms have run on this code, in CI.
- **2,039 of the 10,000 seeds.** One took over 6 s of a core, and they had only the cores that the other checks left.
- On 08ac1347, all but the rows that name it.
