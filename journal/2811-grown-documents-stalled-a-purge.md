# Grown documents stalled a purge

**Found by** an outside test: `grown-documents-stall-a-purge`.

**Cause.** A comparison in full cuts its pages by the old copy's bytes. The keeper loaded each of those documents whole, to leave out the corrupt ones: 10 GB in a call of 5 s.

**Fix.** The call names the fingerprints of the caller's rows. The keeper loads a large document only if it is one of those, which the page bounds. A corrupt row of another version could not be mended by this carry anyway.

**Not chosen.** Cutting the answer short would end, but still read the whole table.

**Cost.** About eight bytes for each key. With a node of 0.6.0 on either side the stall remains.

**Test.** `HeadsTest`, which fails if all are loaded.
