# One timeout discarded a whole clone

**Found by** a review.

**How it showed.** A source that paused for over 5 s cost all that had been copied. After three such pauses the replica joined empty, and logged every row anew.

**Cause.** No page was asked for twice.

**Fix.** Each page gets ten tries, and the source keeps its last page after it has closed its snapshot. Salvage had the same fault: it now resumes a shard at the page that failed, and rests for up to eight rounds after failures. That part has no test of its own.

**Cost.** A source that is gone is given up after 2 s if it refuses, and after 52 s if it is silent.

**Test.** `JoiningTest.aCloneOutlastsAPauseOfItsSourceAtAnyPage`.
