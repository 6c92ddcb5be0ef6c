# A move ended the wait after a retirement

**Found by** an outside test of [5510](5510-a-successor-decided-too-soon.md) and [5511](5511-a-guest-patched-too-soon.md). With the awaited replica down, the table was moved. A guest then patched from the promotion on, and a successor opened once the old copy was purged. The replica returned, and its rows erased those patches.

**Cause.** The gate goes by the live copies, and the catch-up by the unpurged ones. Neither step waits for every replica.

**Fix.** A site that owes a catch-up confirms neither a move's `copied` nor any expiry.

**Cost.** Such a table does not move beside a dead replica, until that is back or replaced. The simulator's operator repairs that node if a move says that it waits for this.

**What stays.** A rollback is not held, since a catch-up may need it to mend the primary. So a guest that rolls a table back off its lost host's placement patches at once.

**Tests.** The story `a-move-waits-for-a-retired-homes-last-writes`. The two outside cases are in `by-hand/`. They demanded that the move end, and now go on after 25 s whether or not it has.
