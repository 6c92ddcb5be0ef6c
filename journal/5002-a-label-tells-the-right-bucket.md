# A label tells the right bucket

**Found by** a review, and shown by outside tests.

**How it showed.** With the bucket's volume not mounted, a table was archived into the mount point and its old copy purged, a point showed `done`, and an erasure ended beside its objects. With a folder on each host, replacing the hosts in turn lost an archive.

**Cause.** Any folder or bucket that answered was believed.

## The fix

Before its first put, a site records the name of an object under `labels/CLUSTER/`. `GuardedBucket` stands before every bucket of every process: a put, a listing and a deletion count only between two listings that show all of the site's labels, and an absence only if it is seen again after one. Otherwise the bucket is away, which every caller already knows how to wait for.

| | why not |
| --- | --- |
| An object with a fixed name | Each host would write one into its own folder |
| A label at the start of a process | A cluster that only restores may have no right to write |
| Reading the label | A rule by age freezes it first of all. Only an archive's worker reads it, and takes frozen for present |
| A render that refuses a folder for several hosts | It would lock out clusters that have an archive on a shared mount. Labels tell a shared folder from several |

A site without a label goes by another site's, which catches a wrong address in one site.

## What it costs

One listing of a few names after each put, listing and deletion, which calls that end together share, and one before if the last is 2 s old. Two more reads for an absent object. The keys need `labels/`. An emptied bucket needs `decant bucket claim --relabel`.

## What stays

A bucket that is wrong at a cluster's first use of it looks right, and so does an old copy of the right one. An upgraded cluster labels its buckets within a minute of the level's rise, or at its first put if they show none of its objects. A bucket that goes and returns within one listing, or within a put of under 5 s, is not noticed.

**Tests.** `RightBucketTest`, and `Unmounts` in the seeds. With the gate taken out, the tests of an empty mount point failed.

Buckets were also drawn from one ordinary seed in six. The 42nd failed: two halves of a cluster had retired each other, and one pruned a point of the other. That has its own fix, but the 300 seeds were not played again, so buckets still come only from their own ranges of seeds.
