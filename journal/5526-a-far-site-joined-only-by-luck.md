# A far site joined only by luck

**Found by** the simulator. Under a lag of ten minutes, a new site had not joined after 300 lags.

**Cause.** The catalog's two barriers had to pass in the same try. Each needs several tries to gain enough patience, and loses it when it passes, so they took turns at failing. 0.7.0 has the same code, and passed that seed.

**Fix.** A try goes on with the barriers that the last one had left. That is the same as one slow pass.

| lag | before | after |
| --- | --- | --- |
| 120 s | 143 lags | 101 |
| 600 s | over 300 | 109, and 114 with another seed |

**Test.** `LastingLagTest.aSiteIsAdded`, unchanged.
