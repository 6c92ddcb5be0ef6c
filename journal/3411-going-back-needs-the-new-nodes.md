# Going back needs the new nodes (open)

**Found by** an outside test. In step 3 one site's new ring hung. `upgrade --go-back` waited for it, and the upgrade's blocker kept the whole old cluster from creating or moving a table. The blocker also stays if a site is lost in step 2, until the upgrade is run again.

**Cause.** New servers learn of the abandonment from their own site's new catalog. A ring that is silent to the command may still give them leases, and they would write to a copy that the old movers have left. So the wait is safe, and merely dropping it loses writes.

**A fix to try.** Until step 4, a new server renews its lease only while the old roster has the blocker. Going back then changes the blocker, waits out a lease, and erases it, all on Cassandra. That must also hold against a second command that has just begun step 4. Nothing was built, for these reasons. A silent site may already have recorded step 4, so the two commands would have to agree through Cassandra. Servers of 0.5.0 would not look at the blocker. And the silent roster is the only record of that site's longest lease. Each would turn a wait into lost writes.

**The way out** is to stop all new nodes and start them empty. No new server can then renew a lease. The case below passed once in that form, and the manual says so.

**Test.** `by-hand/going-back-needs-the-new-nodes` is expected to fail.
