# Hints filled the disk when one link failed

**How it showed.** `cut-between-two-sites-fills-the-disks`: with only the link between two sites down, a node kept every write as a hint, until its disk was full and it ended.

**Cause.** Hints stopped only for a site that gossip took for down, and gossip went round the link through a third site. Nothing bounded them in bytes.

**Fix.** Each second a node adds up its hints for each site, its own too. While they take over a sixteenth of the disk's free space, that site gets no more (`HintFolder`).
No promise rests on a hint: the repair carries the same writes.

**Test.** `HintFolderTest`, and the case itself, which needs root. In it the hints stood at 34 MiB of a disk of 600, from 100 MB of writes to 800.

**Cost.** Past the bound, a replica gets those writes only by a read or a repair, as it does after three hours away.

**Hints in flight.** The design said that past 128 of them for each core Cassandra refuses local writes. Decant's nodes already lift that limit (`Overrides.liftLimitOnHintsInProgress`), so only that sentence changed.
