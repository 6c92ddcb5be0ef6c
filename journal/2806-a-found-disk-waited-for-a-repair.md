# A found disk's rows waited for a repair

**Found by** an outside test, earlier: see [2511](2511-a-disk-found-after-a-reopening.md) and [2722](2722-a-move-passed-on-what-a-found-disk-had.md).

**Cause.** The audit levelled only shards that a word of the last seven days named, and only in the groups that had restarted.

**Fix.** The words are kept for good, which is safe as they name terms. So are the names of the tables that were ever reopened. Each audit levels all live copies of those, until that has worked.

**Not chosen.** Levelling all tables in each audit. Every mover's start would read the marks of all shards in all sites, and again and again in a cut.

**Cost.** A few lasting lines for each reopened shard, and one more read for each audit. What an earlier release reopened still needs a repair, or the backstop.

**Test.** The story `a-found-disks-rows-spread-after-a-move-unasked` failed before. No test waits for a week.
