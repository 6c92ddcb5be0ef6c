# Views come in bulk

**The problem.** A server loads each table's facts by itself. Six new servers needed 11.7 s for 70,000 tables each, with the catalog's nodes at four cores. So a site's 150 would need about five minutes. The target is 10 s.

**The choice.** A catalog replica works out the view of each table at rest once, in about a hundred bytes, and keeps it while that table's rows stay the same. A server that has missed its cache 128 times asks two replicas for all 256 slices. It takes a view only if both give it from the same rows. That is an ordinary quorum read, so the old rule covers it: an announcement during the load makes it stale.

| option | why not |
| --- | --- |
| Pages that a mover stores, with the logs' positions | A page is a paused server's cache. Its reader needs the rules for gaps and lapses across two processes, and a clock for the page's age. A site whose movers are down has none. Argued only |
| The cache of a warm server | The same, and a site that starts as a whole has no warm one. Argued only |
| Facts of many tables in a call | Calls were already shared. The cost is in scanning, sending and decoding the same rows for each server |
| Compare only the replicas' views | Two sets of facts can give one view, and another when they meet. So each view has a digest of its rows |
| Load in bulk at every start | Small sites would pay 256 calls for nothing |

Three stories each break a promise without one of the three rules, and two of three seeds load in bulk again after every miss.

## Figures

`lab bench cold` ran once on a quiet machine of 32 cores, in one site, with 70,000 tables of which 5,000 had moved. The 150 servers are whole ones, but share one JVM and those cores with the nodes. Each looks up every table, 64 at a time, and checks its placement. None of the 42 million lookups failed or was wrong.

| | seconds | the nodes' CPU, in seconds |
| --- | --- | --- |
| One by one, 6 servers | 11.7 | 47 |
| In bulk, 150 servers | 8.8, 7.3 | 25, 23 |
| The same, when the catalog's nodes have just restarted too | **16.0, 11.3** | 69, 63 |
| New movers, until they have promoted a move (target 5) | 2.9, 3.1 | about 500 calls |

**The target is missed with cold nodes.** Each of them then reads the whole catalog in a JVM that has compiled nothing. In four sites a table has about twice the rows, which was not timed.

**A wrong guess.** At first a server went on loading single tables at full speed during its pass, and the nodes encoded each slice for each server. On four cores, 20 servers with 20,000 tables then cost warm nodes 21 µs a view. Now only two single loads run beside a pass, and a slice is encoded once. The figures above are 2.3 µs a view. The two changes were not timed apart, nor on one machine.

**What is left.** A single load still reads all of a table's facts. A node answers only servers of its own release, so a roll loads one by one.
