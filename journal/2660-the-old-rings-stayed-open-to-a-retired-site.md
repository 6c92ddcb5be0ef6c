# The old rings stayed open to a retired site

An outside test retired a site with `decant upgrade --retire` and healed the cut. The site's 20 last writes arrived, and its later delete removed a document that the other site had acknowledged. In a second case every scan of its backup got 503.

Both had one cause. The command took the site out of each keyspace, and set no fence on Cassandra. Hints came in, and the new schema went out and left the site's nodes owning no row. A retirement through the API in step 5 had the same hole, and ended without the command.

The earlier release's nodes have a fence, and obey a marker keyspace, which CQL can create. `RingFence` creates it and alters nothing. The nodes take the site out of their keyspaces only once they have fenced it, so the changed keyspaces and one schema on all remaining nodes are the proof. The command waits for that, and so does each mover before it says that its site has fenced (`BothFences`).

A stock node has no fence, and nothing in CQL keeps a peer's writes out. There the retirement waits, as in 0.2.0, until the operator has blocked the traffic and run the printed statements. That is an operator's word, and no check of the firewall.

**What failed.** The first fix also waited for the schema of a site that had been retired before the upgrade, which `upgrade-by-hand` showed.

**Cost.** Until the upgrade is done, a retirement needs every old node of the remaining sites, as the copy does anyway. Tables that an upgrade by 0.5.0 has already mixed cannot be told apart. A retired site's old servers are not told to stop.

**Tests.** `upgrade-retires-a-site-in-a-cut`. `upgrade-from-stock-rings` had relied on the unfenced change. It now requires the site to stay `retiring`, and then does the operator's part.
