# A successor decided without a retired home's last writes

**Found by** an outside test, by three routes: the old home's conditional puts lay on one replica that was down, in a mirror that was being filled, or in a mirror that only the old home had made live. The successor let others win from the same versions, and the puts later erased those.

**Cause.** It waited for a repair, which is content with a quorum of the copies that are known to have been live.

**Fix.** `LastWrites` first has every replica of every unpurged copy give what it has to its site's primary. The repair's barriers follow. A node that is away is named in `last-writes-awaited`.

**Cost.** After a retirement, one dead replica keeps a table's conditions at 503 until it is back or replaced. A mirror that is half filled is compared in full. The simulator's operator now repairs a dead node that this warning names, as it does for a collection.

**Tests.** The stories `a-successor-waits-for-a-replica-that-is-away` and `a-successor-takes-what-only-a-mirror-has`. Without the fix, a second put wins in each. The seeds' checker cannot see that, as it counts a winner across a fence only if a client has read it.

**What stays.** A replaced node or an old disk can bring such a write back later. So can a replica that missed a purge from before the retirement. A site that is still joining is not asked.
