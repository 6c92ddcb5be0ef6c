# A filter or index whose checksums were lost was believed

**How it showed.** By reading. Checksums are not synced, so a loss of power can take them. Unless the disk was damaged, the node then took new ones from the files as it found them. So did a running node whose checksums were deleted.
A filter that had changed meanwhile would say for good that rows are not there.

**Fix.** At every start, an SSTable without checksums is rewritten from its data, which has checksums of its own. A running node keeps them in memory, and saves those again.

**Test.** `DamageCases.aDamagedBloomFilterIsNotBelievedAfterALossOfPowerThatTookItsChecksums`.

**Cost.** After a loss of power, a start rewrites the SSTables of about the last half minute. If the disk has no room for that and shows no damage, the SSTable is taken as it is found, as before.

**What is left.** A byte that changes while the file is being written.
