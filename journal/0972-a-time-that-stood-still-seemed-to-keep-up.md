# A time that stood still seemed to keep up

**How it showed.** By reading [0893](0893-a-setback-outlived-its-cause.md), and then in `ClockSetbacksTest`. It was not seen in a run.
A part moved once more just after a setback, to a time from before it, and then stood still in a cut. When the site's time came near, the setback ended, and the part was ahead again.

**Cause.** "Has moved since" compared the part with its value at the setback, however long ago it had moved. So the gap was wider than 0893 says: no message had to be late.

**Fix.** The setback notes each greater value of the part. So only one that is near the site's time when it moves ends it.

**Test.** `aPartThatMovesOnceMoreAndThenStands…`, which fails without that. **Cost.** A write when a part moves during a setback. No format changes.

**What stays.** The gap that 0893 names: a part that arrives late by just the setback, when most clocks of every site were ahead. `soDoesOneThatArrivesOnlyThen` is expected to fail.
A part would have to say which of its site's setbacks it follows, which changes its format. That was done later, in [1021](1021-a-time-names-the-setbacks-that-it-follows.md).
