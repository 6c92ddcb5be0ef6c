# A fence that was half made, or made late

**How it showed.** Three cases, each of which stopped sites that nobody had retired, for good.

- `a-fence-splits-the-other-side`. One site retired two others, and died after the first marker. That had spread to the second of them, which then dropped all from its own partner.
- `woken-mover-undoes-a-retirement`. A mover paused between reading a keyspace's sites and writing them back. It woke after a second retirement, and put that site back. Every move and repair then waited for it.
- `placement-name-retires-site`. A placement named `retired-us-west` had the marker's keyspace, so the nodes dropped that site's writes.

**Cause.** The fence was a series of statements by a mover, and each meant something alone. A marker said "this site is retired" to whoever got it, by its name only, and each `ALTER KEYSPACE` replaced the whole list of sites.

**Fix.** A mover now only says "fence this set", which is the same whenever it is said. The marker is one keyspace for the whole set, which it names in its replication, and means nothing to a site in that set.
Its name is one that no placement can have. Each node takes the marked sites out of its own keyspaces, at the call and four times a second, so a keyspace that is made or altered by someone who did not know is mended too.
The change's timestamp is the keyspace's last one plus the number of sites removed. So nodes arrive at the same schema without talking, and no clock can make the change lose.

The markers of earlier releases still count, if their replication is that one site, which a placement's never is. A new placement may not begin with `retired-`, for the sake of nodes that are not yet upgraded.

To have the mover read again after its statements was rejected: it may die before that, and until then writes would go to a retired site.

**Test.** `FenceMarkersTest` has the rules for the first and third case. The second runs among the scripted cases.

**Cost.** A new call on the bulk port and a new question between nodes, both additions. A retirement waits for a site until its nodes have this release. Nodes of an earlier release ignore the new marker, so do not retire halfway through an upgrade.
