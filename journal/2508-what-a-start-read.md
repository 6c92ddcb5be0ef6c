# What a start read

**Found by** an outside test (K59). A rebooted node with 300 MB read over 200 before it voted, with under 1 MB missed.

**Cause.** Its threads' counters in `/proc` told. In six reboots it read 131 to 290 MB, of which `rocksdb:low` read 93 to 253. Compaction is put off after a start, but a disk was halted only by the next look, up to half a second after its opening. That work was then thrown away, and done again at the next start. My own guess had been the write-ahead log, of which there was under 1 MB.

**Fix.** While compaction is put off, its pace is the least. That leaves no moment to hit, unlike a halt right after the opening. The same reboot then read 37 MB, which is still more than a tenth of so small a table. With its own 1 GB the case `a-return-costs-what-was-missed` passed, with 34 MB.

**Cost.** None known: compaction that is far behind, or that gives space back, keeps its pace.

**Test.** `RocksDisksTest.aDiskThatOpensBetweenTwoLooksHardlyCompactsUntilTheNext`, which fails without the fix.
