# A batch lifted an operator's pause

**How it showed.** An outside tester found it, with no fault, in the case `batch-lifts-a-pause`. An operator paused a batch's move just after its promotion, to keep the rollback open. The batch resumed it, and the old copy was purged.
To pause and resume the batch also lifted a pause that had been made by hand before.

A first fix kept only a pause that the batch's site had seen. Another tester paused a move in the west during a cut, and paused and resumed its batch in the east: the batch's 8192 outranked the west's 1.
And to pause a move that its batch had already paused wrote nothing.

**Cause.** Operators and the batch shared one count, and the greatest won.

**Fix.** All counts are kept, so `Pauses` reads the hand's latest and the batch's apart. A move is paused if the hand's says so, or if the batch's does and is the greater. A pause by hand is written under a batch's pause too.

That had been turned down for three reasons:

- "555dafc leaves 1, 4097 and 8192 for a running move." That was wrong. It only ever adds one, also for a batch, so its counts mean what they meant, up to 8,191 toggles of one move.
- 4098 was both a batch that lifts its own pause and an operator's resume. The batch now lifts with the count of its next resume, and has a count of its own for a resume under a pause by hand.
- Old movers can drive a move that new servers show as paused. See the cost.

A new kind of fact would have made 555dafc refuse the table, and a resume at one of its servers could not have lifted it.

**Tests.** `BatchTest.aPauseByHand…`: two failed before the first fix, and two before this one. `PausesTest` steers from two sites at random. Case `by-hand/batch-lifts-a-pause-from-another-site`.

**Cost.** No new record. 555dafc still goes by the greatest count, which agrees with this release unless a batch's resume crosses a pause or resume by hand.
Then, until the upgrade ends, its processes do what all did before this fix, while new ones show what the operator asked for. To repeat the command at a new server makes them agree.
