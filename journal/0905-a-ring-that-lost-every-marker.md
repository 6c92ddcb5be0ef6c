# A ring that lost every marker

**Fixed for lost disks.** For lost machines, see [0910](0910-a-replaced-ring-took-a-retired-sites-rows.md).

**How it showed.** By reading. If every remaining site loses all its disks of one ring, no marker is left. The nodes then took the retired site for a source and caught up from it, unless a mover fenced again first.
With the fence in place, on a real cluster, a node answered bulk calls for the lost keyspace with a `NullPointerException`, which a move showed as its reason to wait.

**Cause.** The fence was only in the schema. And Cassandra's look-up of a table fails on a keyspace that it does not have.

**Fix.** Each node also notes its fences in `run.dir`, and one that cannot prove its disk adds those before it hears any other site. One such node in any remaining site is enough, since the inquiry passes them on. The missing keyspace is now named.

The ring still needs `decant init`, on purpose. All its documents are gone, and keyspaces that came back by themselves would answer 404 for them. The runbook says so.

**Tests.** `FenceGapsTest.aNodeThatHasLostItsMarker…`, `aRingThatIsFoundedAnew…` and `aKeyspaceThatWasLost…`.

**Cost.** A new file `fenced` in `run.dir`, once a site is retired.

**What stays.** If every `run.dir` is lost too, and the configuration still lists the retired site, the ring takes that site's stale rows until a mover fences again, every 15 s. `FenceInquiryTest.aCatalogWhoseMachinesAreAllReplaced…` is expected to fail.

- For the catalog's ring no fix is possible. The remaining sites then hold nothing at all, and are as they would be after the same loss with no retirement, where they must catch up from that site.
- For another ring the catalog knows. The nodes could wait for a mover's word, with a challenge, since a mover that wakes may bring an old one. That was not built.
  Every site that loses a ring's machines would then need a mover of this release before it could catch up, for the sake of a ring that has lost all its data either way.
