# More changed keys than a mover remembers

**This is open, and costs only time.**

**How it showed.** Seed 5100036 of 386aab14: four minutes after its faults, two moves were still at `created`. Let run on, the last was promoted 7.5 minutes after them, and every other check passed.

**Cause.** A gap had held the repair's cursors back, so each move had to push all the writes of the run. A listing remembers 250,000 keys, in order to push each once. That seed allows it 2, and one key in a call. So each of 12 keys was pushed over 200 times.

**Why it stays.** The work is never more than one push for each entry of the logs, and to do better takes memory without a bound. A full pass would be quicker for such a table, and far slower for a large one. That choice was not built.

**Test.** `RollbackTest.aKeyIsPushedOnceAlsoIfMoreHaveChanged…` is expected to fail.
