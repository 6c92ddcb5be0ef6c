# What an operator sees

**Plots began when the tab opened**, so whoever came to look at trouble saw an empty one.

| option | |
| --- | --- |
| The browser stores what it has seen | No help to a first look |
| Each server samples the sites' reports | A thousand servers would each read the catalog every few seconds, and forget at a restart |
| The history rides in each site's report | 200 samples would cross between the sites every 3 s |
| **The mover that reports keeps a ring of 200 rows in its own site** | Chosen: one more read and one write in each site every 3 s, and no tombstones. `GET /v1/traffic` gives it |

**The dashboard was not opened:** no package of Grafana could be had. Its 15 queries and the alerts ran on a real Prometheus that scraped three sites during a batch. Each gave series, but for that of refused
and failed requests, as there were none. None named a metric or an event that went with the old throttles. It had no panel for storage nodes, and now has three. The nodes' budget has no metric yet.

**Tried as a new user would.** After `kill -9` of a storage node, `decant status` named it in 17 s and the alert fired in 21 s. axe found nothing on any page in either colour scheme, but for
missing landmarks on the sign-in page. Running batches and moves had badges in the accent colour, which read as errors, and are now blue.
