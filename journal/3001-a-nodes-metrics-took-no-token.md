# A node's metrics took no token

A review found that this promise had been weakened (W7, K55) when the storage nodes got a port of their own. Whoever reached a node could read its load and the size of its disks.

**Fix.** A caller from another machine needs a valid token without a prefix, checked by the class that servers use. The node's own machine needs none: it also reads what the node waits for, and must be able to while the catalog is down.

**Cost.** Each scrape reads the tokens, which is 75 reads a second in a site of 1,125 nodes. While a site's catalog has no quorum its nodes cannot be scraped, like its servers. A scrape job needs the token before the nodes restart.

**Tests.** `StatusPortTest.anotherMachineReadsTheMetricsOnlyWithAToken` and `MetricsGateTest`. The first failed with the check taken out. No test calls from a real second machine.
