# The repair after a retirement skipped old copies

**How it showed.** An outside tester of [1240](1240-a-retirement-left-its-last-writes-where-they-were.md) found it. Moves that had waited for the lost site were promoted before the repair reached their tables.
The sites were then said to agree while 300 of 600 documents were stale (`by-hand/move-overtakes-the-retirement-repair`). So were 100 of 100 that had reached only an old copy (`by-hand/retired-writes-stay-in-the-old-copy`). They came right at the purge.

**Cause.** The repair read only live storages, and nothing carries from an old copy between the switch and the purge.

**Fix.** While a retired site's writes are not spread, a repair also carries from every replica of each old copy to the primary, and then gathers that. It reads the table's facts again until nothing new is left.

**Test.** The story `a-repair-after-a-retirement-reads-the-old-copy`, which failed before. Both cases now say ok.

**Cost.** Each old copy is read too, and the repair waits for an old copy's ring, as its purge does. One note serves all placements, so one ring that is down holds back the agreement of all.
