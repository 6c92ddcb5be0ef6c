# A site that was left out of a topology lost its writes

**Found by** an outside test. In a cut, an operator took the other site out of the topology without retiring it. A move then purged the old copy, and 200 of 200 writes of that site were gone.

**Cause.** A process took the founding sites from its configuration alone.

**Fix.** Before it does any work, it adds the charter's sites, in the charter's order. The render says that such a site still counts. It does not refuse, since it cannot know whether a site that it once rendered has ever joined.

**Test.** The case `a-site-counts-until-it-is-retired`.
