# Two documents made a table unmovable

An outside test had a table of 150 MB whose move stayed `queued`, as it "has 8 GB". A shard's size was its files' bytes times the compression of its first MiB, and that was two documents of zeros.

**Fix.** If the sample shrinks to under a third, the size is capped by what compression has saved in the files that the shard lies in, which their properties say. `getPropertiesOfTablesInRange` was tried first. Its Java binding returns the array that it was given.

**Cost.** Such a shard's measure lists all of its replica's files. A size is still an estimate: an odd sample can make it three times too large, and so can neighbours in a small shard's files.

**Test.** `RocksDisksTest.norDoTheyIfOnlyTheyCompress`, which gave 2.5 GB for 6 MB.
