# A spare was never listed

**Found by** an outside test's reading of `node give-up`.

**Cause.** The command gives the catalog's replicas to spares, and can list those only once the catalog votes. If it was killed in between, a repeat found nothing to do for the catalog.

**Fix.** The site's mover lists any node that has succeeded another in the catalog and is not listed. The dead nodes still wait for an operator's word, or for their replacement.

**Cost.** One more poll of the list of nodes at each look, once a replica of the catalog has changed machines.

**Test.** `MachinesTest.aSpareIsListedThough…`, which failed before.
