# A guest's proof died with its host

**Found by** an outside test, and caused by [2921](2921-a-collected-deletion-came-back.md). A table's first site was lost amid its second collection, and retired. A site that had used those replicas answered 503 from then on, also after a cancel, though no disk had lost a marker.

**Cause.** The guest's proof was its host's whole vector, with writes that never reached the next site.

**Fix.** A guest passes a barrier from its host to every site before it writes the proof.

**Cost.** A collection in a placement of some sites waits for one more lag of each copy.

**Test.** The read in the story `a-guests-proof-outlives-its-host` failed before.
