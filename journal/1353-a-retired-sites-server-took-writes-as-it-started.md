# A retired site's server took writes as it started

**How it showed.** Two outside testers saw it by reading, and one did not meet it in four real restarts. In the simulator, a server of a retired site that had started again, and could not yet read its notice, acknowledged a put. Such a write never leaves the site.

**Cause.** A process that had not read the sites took its own for not retired. Only its readiness waited for that read, and its port opens after 30 s in any case.

**Fix.** Until that first read, requests for documents get `503`, and an order makes the read itself.

**Test.** The story `a-retired-sites-server-starts-again`, whose second put was acknowledged before. Nobody else has attacked this fix.

**Cost.** None for a server that is ready.
