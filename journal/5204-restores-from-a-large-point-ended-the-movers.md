# Restores from a large point ended the movers

**Found by** an outside test. 250 restores from a point of 20,000 tables ran the mover out of memory at every start.

**Cause.** Each restore decoded the whole manifest, and kept it to its end. So did reverts and checks, and each poll held every open job.

**Fix.** `JobRoom` reads two points at a time, shares each read, and gives a job only its own table, or a check 2,000. Lists of files share 64 MiB. A poll holds one page of jobs.

**Cost.** A check of 70,000 tables reads the manifest 35 times. A job waits, and says so, while the others fill the room.

**Test.** `BoundedReadsTest.jobsShareTheReadsOfAPointAndKeepOnlyTheirOwnTable` and `aJobWaitsWhileOthersHoldTheListsOfManyFiles`.
