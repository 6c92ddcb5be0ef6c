# A lost registry hid a paused server from a move

**How it showed.** In `lost-registry-skips-a-paused-server` a site's catalog lost its disk while a server was paused, and was back within that server's lease. A whole move passed the server by. It woke, answered 404 from the purged copy, and acknowledged writes to it.

**Cause.** The server registry and the invalidation logs live in one site only, so no catch-up brings them back. The handshake took an empty registry for "no server holds a lease".
The same loss could take an announcement, and leave a server one step behind. The storage page admitted that.

**Fix.** A node of the catalog's ring stays shut for a lease and a tenth after its start, if the site may have lost such rows: it has no neighbour, or it is damaged and a neighbour is behind too. Every lease has then lapsed, and a server that renews one distrusts its cache.
A marker in the registry would have needed no setting, but it cannot show that a disk is merely old.

A step's own fact can be lost in the same way, and come back from another site after the servers have loaded their views, while this site's mover is busy or paused. Such a loss now takes at least a lease, so a mover that took as long shakes hands once more.

**Tests.** The case runs among the project's own. `CatchUpSimulationTest` now has writes that never leave their site, and fails without the wait. The story `a-step-is-lost-before-it-is-confirmed` breaks a promise without the second handshake.
Random seeds now lose a site's registry, logs, baselines and proofs.

**Cost.** Such a node answers no sooner than 11 s after its start, with the default lease. `node.properties` has a new line, `lease.ms`; without it a node of any ring assumes 10 s. A catalog on stock Cassandra has no catch-up, and does not wait.
