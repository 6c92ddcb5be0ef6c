# An outage of the catalog paged nobody

**Found by** an outside test, with a real Prometheus and the reader's token that the manual prescribes. Two of the catalog's three nodes died, and only a ticket followed.

**Cause.** Without the catalog no process can check a token, so `/metrics` gets 503 and the gauges vanish.

**Fix.** `DecantSiteUnseen` pages once no server or mover of a site has given metrics for a minute. To answer on a stale list of tokens would let a revoked one in.

**Cost.** The page comes a minute later than `DecantRingOutage` would, and names no ring. The outside test asked for that alert by name, and was run again asking for this one.

**Test.** The last in `alerts.test.yaml`, which failed before.
