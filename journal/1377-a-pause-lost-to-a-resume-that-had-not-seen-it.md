# A pause lost to a resume that had not seen it

**Closed** by [1410](1410-each-pause-has-an-id.md).

**How it showed.** An outside tester saw it by reading. In a cut, a move is paused and resumed in the east, and then paused in the west, which answers `paused: true`. After the healing the move goes on. No write is lost, and `retain` and `hold` still count.

**Cause.** Pauses by hand share one count. East writes 1 and 2, west writes 1, and the greatest wins.

**Test.** `LateCommandsTest.aPauseInASiteThatIsCutOff…` is expected to fail: the paused move is promoted.

**Why it stays.** West's fact is the same row as east's first, so no other reading of these facts can help. A pause would have to name its site, and a resume the pauses that it has seen.
Earlier versions refuse a table with a kind of fact that they do not know, and go by the greatest count alone. So it needs a new format that they can still follow. That was not tried.
