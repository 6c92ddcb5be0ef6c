# A second try noted a newer disk as the first

**How it showed.** An outside tester saw it by reading. Each try of a move's first step notes the mirror's disks, and the longest list wins. A node that had lost its disk between two tries then passed for one that had kept it.
That is right for a site's own writes, as none rests on the mirror yet. But [a cancel](1131-a-cancel-asked-about-the-primarys-past.md) also asks it of rows that the fill has loaded, which that node may have passed on to another site's mirror. The loss of such a row was not staged.

**Fix.** The first try's list is kept apart, and the cancel goes by that. To keep only the first would make every later purge of the table read all replicas, if a node was slow just then.

**Test.** `FirstDisksTest` shows that the two lists differ there. It needs the new list, and so was not run on the old code.

**Cost.** One more read and row for each storage in each site. A cancel with a silent replica of the primary reads the mirror at every replica, if one of the mirror's missed the first try.

**What stays.** A try that follows the loss of the site's catalog passes for the first, and that can lose a write. `StoriesTest.aCancelDoubtsAMirrorsNewDisk…` is expected to fail: the last copy of a write
is purged by a cancel, and the same story without the catalog's loss keeps it. The write had already been lost by its own site's quorum.

**Tried.** The first try writes its list to a partition of every site, and settles it before the fill. A later try takes the list from there. That test then passed, and so did the stories, on one seed.
But no fill would begin while any site's catalog is out of reach. The trial did not erase its rows, and met neither random seeds nor a real cluster, so it was not kept.
