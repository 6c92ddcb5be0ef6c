# Noting a version before its row

An attempt at the second case that [0922](0922-a-hang-up-that-was-not-seen.md) left: a row was on its way when its call was given up, and its version is above that of a later write.

**The attempt.** Eight lines in `Documents.nextVersion`. Each key gets a second row in the table's own storages, a deletion marker under a derived key. A write reads that too, goes above it, and stores its own version there before it looks at its connection.
Scans skip such rows, and moves and repair carry them.

**It closes that case.** `DocumentWritesTest.aPlainTryThatWasHeldUpBehindAFastClock…` passed, and so did 60 seeds. One unit test and six stories then went otherwise, by the look of it because their faults and timings assume one stored row for each write.
It was not run on real processes.

**It was not kept, because no client could rely on it.** Take a history in which a given-up try undoes a later write.

- *The try has no reservation.* Then the same requests and answers also arise if it was held up, with its hang-up, before it reached the server. The client cannot see where it was held, and 0922 shows that every server must let that one win.
  So with or without the note, the same histories are possible. It only makes some of them rarer.
- *It has one, and a retry was answered.* Then its version is stored, later writes go above it, and there is no such history.
- *It has one, and the whole call ended unanswered.* Then the write takes effect once, later, which is what the API says of any write without an answer. No answer is wrong: the history is that of a slow write.
  Here alone the note would allow a promise, and a new one: that such a write never lands above one that began after its reservation.

For that every put and delete would make two reads and two durable writes where it makes one of each, every key would have two rows for ever, and a reservation would no longer change nothing.
The second rows would need keys that no client can choose, so a new format, and servers of 555dafc would not read them.

**No cheaper way was found.** A version that depends on a clock can be any amount above another server's choice, so that server must hear of it, and only a quorum's write is sure to be heard.
A bound that each server announces ahead of time does not help: each would have to stay below its own bound and above the other's.

The test stays, as expected to fail.
