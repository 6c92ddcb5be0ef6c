# A second fill forgot that its source had lost rows

**How it showed.** An outside tester of [1000](1000-a-site-vouches-for-its-writes.md) found it. A site filled its mirror, and lost the one disk that had both the source and the catalog. Its mover began the fill anew, the move was cancelled, and all 50 documents went with the mirror.

**Cause.** The marks that show whether a source has lost rows since the fill were lost with it. The second fill stored new ones, by which the mirror held only copies.

**Fix.** A fill that finds no marks stores empty ones, unless the mirror is empty in this site or the source still has its first disks **[refill-proves-nothing]**. The mirror is then carried from, and gathered.

**Tests.** The story `a-refill-forgets-the-loss` breaks a promise without the rule. The tester's case now loses none of its 50.

**Cost.** A fill measures its mirror once. If another site's sweep got there first, and the source has no note of its disks, a cancel gathers that mirror.

**What stayed.** The measure was the median of the replicas that answer, so a mirror whose every row is on just one replica of three passed for empty, and a cancel purged it.
The simulator had hidden it, as its measure counts the rows of any replica. [1141](1141-one-empty-replica-spoke-for-a-mirror.md) has replaced that measure.
