# The promises, checked with more faults

An outside tester, who wrote none of the fixes, recorded clients under faults on f0b0f3be, and judged the record against [the promises](../lab/PROMISES.md). **No promise was broken.** Each run had a new seed, none was repeated, and none is left out.
Four used the check of [0990](0990-the-promises-checked-on-four-sites.md) as it was first written. The others used a new copy, with six more rules and 17 more faults from the known bugs, each drawn at least once.

| seed | check | sites × nodes, rings | faults | minutes | requests | of which failed | moves |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9301 | first | 3 × 3, one | 34 | 6 | 60,821 | 2,477 | 70 |
| 9302 | first | 2 × 3, one, CQL only | 37 | 6 | 48,225 | 1,424 | 240 |
| 9304 | first | 2 × 5, one | 13 | 6 | 16,663 | 883 | 71 |
| 9306 | first | 2 × 3, three | 17 | 6 | 21,909 | 2,851 | 61 |
| 9303 | copy | 2 × 3, one | 29, with a site's disks emptied | 7 | 47,847 | 7,857 | 80 |
| 9305 | copy | 3 × 1, one | 30, with lost mirrors | 8 | 41,312 | 8,764 | 101 |
| 9307 | copy | 2 × 3, one | 29, with power and a stalled disk | 10 | 26,592 | 9,653 | 21 |
| 9308 | copy | 3 × 1, one | 41, with a site on old disks | 10 | 33,970 | 4,818 | 136 |
| 9310 | copy | 2 × 3, one | 35, with a full disk | 6 | 22,885 | 3,675 | 62 |
| 9311 | copy | 3 × 1, one | 54, with whole sites' clocks | 7 | 27,293 | 4,828 | 167 |

As a control, seed 9309 failed on 555dafc, by three rules. Four of the new rules have failed only on made-up records.

**What it does not show.** The machine's load was 200 to 565 on 32 cores, so no limit on time was judged. In 9301 moves and purges ended 251 s after the faults, where B7 allows 120; 115 s went to the check of six old copies.
About 30 promises have no rule in it. TLS, XFS, builders, stock rings, upgrades and the README's known issues were not aimed at. The same commit had [other bugs](README.md#what-the-testers-found), which testers found by reading it.
