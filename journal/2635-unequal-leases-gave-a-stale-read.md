# Unequal leases gave a stale read

**Found by** a review.

**How it showed.** A server has a longer lease than the nodes, and is cut off from the catalog, which then loses its disks. That opens again while the lease still runs, a move overlooks the server, and it reads the old copy.

**Cause.** Whoever outwaited a lease went by its own setting: the catalog's nodes, a fence, and a new site.

**Fix.** A catalog's replicas put their node's lease into each answer. A process holds a lease for the shortest that it has heard or was given, and outwaits one for the longest. Any two have heard some node in common. A lease in the charter could never have been changed, and a refusal would stop a cluster amid a rolling change.

This does not cover catalog nodes that are given a shorter lease and lose their disks, both within one of the old leases.

**Cost.** A few bytes in each answer of the catalog, which 0.5.0 ignores. A longer lease counts only in processes that start after all of those nodes have it.

**Test.** The story `servers-have-a-longer-lease-than-nodes`, which breaks P2 without the fix.
