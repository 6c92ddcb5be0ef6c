# A retired site's backup left out a table that it had served

**How it showed.** An outside tester suspected it by reading, and a story showed it. A site loses its promotion of a new table ([0830](0830-a-served-table-was-not-found.md)), and is retired before it is promoted again.
The table was then `neverServed` and its scan got 404, so the runbook's backup would succeed without its acknowledged writes.

**Cause.** No creation ends in a retired site, so "no primary" was taken for "never served" there, lest a backup wait for good.

**Fix.** A retired site calls no table `neverServed`, as no fact that it lost comes back. Its scan of a table without a primary reads every storage that may have been live, and looks at the facts again afterwards, as the scan of a deleted table does.
Other requests for its documents get 503, like those for any table there. The first version of this fix left them at 404, which the simulator's seed 1260047 caught.

**Test.** The story `a-retired-site-has-forgotten-a-promotion`. It failed without the fix. It was not run on real processes.

**Cost.** With an unfinished creation, a retired site's backup waits 30 s once, and saves that table empty.
