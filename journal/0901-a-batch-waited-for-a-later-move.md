# A batch waited for a later move

**How it showed.** `BatchTest.endsThoughALaterMoveOfItsTableIsPaused`, which was expected to fail. A table was moved again before every site had confirmed its batch's promotion. The batch then ran for as long as the later move was queued or paused.

**Cause.** Movers drive only a table's top order, so nobody said that the remaining sites' servers had switched.

**Fix.** A mover that finds such a promotion below the top order writes the step, shakes hands and confirms it, before anything else. No step follows from that confirmation.
While some site's is missing, a waiting mover settles the table's facts once a minute.

**Test.** That one. `isNotDoneWhileASiteUsesTheOldCopy` still holds.

**Cost.** One more handshake in that case. A rollback that follows within seconds waits for it.
