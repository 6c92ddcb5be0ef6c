# A purge that nobody remembered

**How it showed.** A write that landed after a storage's second purge stayed on disk for good, where no read reaches it. So did the copy on an old disk that came back after every replica had confirmed the purge. Both in `MissedPurgeTest`.

**Cause.** The second purge erased the last record of the storage. A server may be paused between its look at the view and its write for any time, so no fixed number of purges is enough.

**Fix.** Each look files the next, after twice as long: 10, 30, 70 minutes after the purge, and so on. It erases what shows, and asks each replica, as the second purge did. So rows that come late are gone within about as long again.
On a stock ring, whose replicas cannot be asked one by one, it writes the tombstones again unasked. A look at a removed placement that fails was the last, since its ring may be gone, until [0971](0971-a-failed-look-was-the-last.md).

Tombstones at the greatest timestamp were rejected. They would hide any write, but make the reads of other tables open every file.

**Tests.** `aWriteThatLandsHoursAfterTheSecondPurgeIsErased`, `soDoesOneOfAStockRing`, and `anOldDiskThatReturns…`, which was expected to fail.

**Cost.** 15 looks at a purged storage in its first year, where there was one, and one more in its second. They are paced like purges. The partition `graves` keeps a row of some 100 bytes for each, which is 26 MB a year at 5,000 moves a week.
The row's stamp counts the looks, so its value is as before. A mover whose clock is ahead puts off the looks that it files by up to twice as much.

**What stays.** A storage whose row is gone is not looked at: 555dafc erases it, and a site that loses all its catalog's disks loses it. The table's facts are pruned by then, so nothing names the storage.
To take every storage that no table names for purged was rejected: a site that lacks a table's facts would erase a live copy. `aCopyThatNoRecordNames…` is expected to fail.
