# A given-up put erased later writes

**Found by** an outside test. A review had found it before, and it had become an assumption ([4080](4080-a-failed-write-enters-its-ballot.md)).

**How it showed.** One server was paused for 2 s under puts, whose clients gave up. Patches and conditional puts through another server were acknowledged and read back, and were gone when it woke.

**The cause.** They kept the root that they found, and the merge compares roots first. A paused server cannot leave its row in the ballot.

**The fix** and its cost are in [5400](5400-an-earlier-write-never-erases-a-later-one.md). In the outside test, 50 pauses now undid none of 2,914 later writes.

**The test.** The story `a-given-up-write-erases-no-later-one` breaks a promise without either half of the merge's rule.
