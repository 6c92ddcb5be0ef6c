# A new site made feeds repeat a whole table

**Found by** an outside test. After `add-site`, an old site's feed gave every document of a table with a retained copy again.

**The cause.** The new site follows the retained copy's log, though nobody fills that copy there. Its movers carried those rows to the primary as late ones, without asking. There they met the fill's unlogged rows, were logged, and so reached every site's feeds.

**The fix.** A shard that was never filled hands over only what the keeper lacks, as any shard does whose log is too short.

**Not chosen.** Asking first in every late carry would give each purge a read of the keeper's rows.

**The cost.** One read of heads for each page of such a shard, in place of its write.

**Test.** The story `a-new-site-repeats-no-acknowledged-change` gave the old key again before.
