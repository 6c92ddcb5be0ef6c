# A thin link carried pages many times

**Found by** an outside test ([3373](3373-a-thin-link-carries-pages-many-times.md)).

**Cause.** A page that took over three seconds looked like a silent sender. Its stream began anew at another, whose log has the same rows from the start, and neighbours stepped in and fetched them too.

**Fix.** A connection knows whether it has lately spent most of its time within frames. While it has, a stream doubts nothing, earns no more credit, and no fetch or comparison is given up. Once in such a spell one page is asked of another sender, which takes over if that comes within a second.

On real processes at 1 Mbit/s, with 16 MB behind, another table's move was purged within 20 s, and a repair ended within 150 s and 17.7 MB. A move of that table itself took 290 s and 35.3 MB, as both of its copies have the backlog.

**An option that lost,** by reasoning: changing the sender once in a spell, untried. It throws three pages of each group away, and not one.

**Cost.** That one page. A sender that falls silent within a page is doubted up to 3 s later. If one replica's disk hangs while its node's others congest the same connection, the stream waits until that replica closes, after 30 s.

**Tests.** `FollowingTest.aBacklogCrossesAThinLink` was expected to fail, and passes. Its network now says when it is congested. Three more tests there and `CongestionTest` are new, as is `by-hand/a-thin-link` on real processes.
