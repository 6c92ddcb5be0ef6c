# Retiring a site

**The problem.** Every step of a move or a creation waits for every site, so one that is lost for good stopped them all for ever. Nobody can tell a lost site
from one that is cut off, and there is no consensus service. [The design](../protocol/README.md#retiring-a-site) has the rules.

**The options.**

| | what is wrong with it |
| --- | --- |
| One fact, "site S is retired", after which nobody waits for S | Cassandra still replicates to S. Once the cut heals, a purge reaches S's nodes, while its servers, which no handshake covered, still read that storage. The story `a-site-is-retired-before-it-is-fenced` shows the broken promise |
| Each site goes on once it has fenced S itself | Another site's repair carries the purge on to S: `a-purge-goes-round-a-fence` |
| A majority of the sites must agree | Not built. Two sites of four, or one of two, could never go on, and the cut-off site would still need the fence |
| **All that remain agree, then all fence, and only then does anyone go on** | Two sides that retire each other become two clusters. Chosen: neither can harm the other, and the API refuses the order while a site that is not named is silent |

The fence is a change of schema, since that is kept on every node's disk and reaches an emptied node by itself: an empty keyspace names the site, and the site leaves every keyspace's
replication. A node then drops that site's messages. It also withholds the new schema, which would leave the retired site without replicas, and so without an export.
The price is that a retirement needs every node of the remaining sites to be up, and that a node on an empty or old disk is unfenced until it has the schema.

It adds about 350 lines to `protocol/`. `Settings.sites()` now shrinks while a process runs, and the state machine is otherwise unchanged.

**What the simulator found**, once 30% of its runs with faults split the sites and let one side, or both, retire the other. All three were stalls, and none broke P1 or P2.

| seed | the stall | the fix |
| --- | --- | --- |
| 78 | Two servers of one site each ordered the retirement of a different site. No single fact named both, so the site waited for itself | A site's word is the union of its facts |
| 1018 | The sides retired each other. One site heard the notice before it had fenced, and stopped. Its partner had fenced, could never hear, and waited for it | A stopped site passes the notice on: `a-retired-site-tells-its-side`. Ignoring the notice of a site that one has agreed to retire was rejected, since the processes of one site could then disagree on whether it has stopped |
| 1021 | A retired site's creation had arrived without its index entries, so no mover drove it, and the name was taken for ever | A server that looks at such a table enters it again |

After the fixes, 1,480 seeds with 55,480 moves passed, and on a later commit 3,000 with 147,158.

One stall is left on purpose. If three sites each order the next one's retirement at once, each ignores the order of the site that it is retiring, and all wait. `decant site list` says for whom, and a further order ends it. The simulator does not try that.

**On real processes.** The scenario `retire` failed at its first run, and the test was wrong: it took one server's "retired" to mean that the site's other server refused writes too. Each hears at its own poll, every 2 s.
It now waits for each, and demands a refusal from each. The runbook says to wait likewise before the export.

The long form, with four sites of three nodes and a disk lost meanwhile, passed: 101 moves, 24,250 requests with none failed, and all 624 writes of the cut-off site in its export.
Without the nodes' filter the short form fails, as it should: the new schema reaches the retired site, which can then read nothing.
By hand, `decant site retire` took 9 s for a cut-off site, and 9 s for a killed one with three rings and TLS. After that a new placement, `decant init`, and a node on an empty disk all worked.
Cassandra kept the hints for the dead site, so nodes now drop them each minute, but for the one file that is still open, which goes after a restart.
