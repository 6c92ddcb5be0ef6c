# Three things that a lasting lag stopped

**Found by** the simulator, once `LastingLagTest` tried more than moves. A write and a repair passed at 30 s, two minutes and ten. The write that was once seen not to cross did not show again: each of 24 crossed within three lags.

| what did not end | cause | fix |
| --- | --- | --- |
| A site's return from a loss of power, at 30 s | Its nodes ask the other sites who is retired. That call had 5 s, and the lease that it earns runs from before it | The call is patient. Its answer counts for as long as the node has looked at its own site's notes in every lease since it asked |
| An added site, at 30 s | The calls that give its nodes the charter had 5 s | They are patient |
| The copy of a lost shard from another site, at two minutes | It is a chain of calls between changing nodes, which begins again when one fails. Each node's first call failed, and by the next try that measurement was too old | A long round trip is measured again until it is short. It also stands for the other nodes of its ring |

On other timings a repair at ten minutes said `failed`, as one try had outlasted its patience. That now grows by 32 of the measured round trips.

A fence takes effect once each node has been told, or a lease has passed since the catalog had it. So a node that has looked in every lease has missed none, and needs the other sites only for those from before.

**Cost.** During a lag each mover and node keeps a probe under way to each far node that it has called. With messages that take once to twice the lag, a site was back after 10 to 14 lags, a lost shard after 53 to 66, and a new site active after 79.
An operator's command that needs every site, such as `site add` itself, still fails during such a lag of the catalog: a server's calls keep their 5 s.

**Test.** `LastingLagTest`. Without the fixes the three had not ended after 100, 300 and 100 lags.
