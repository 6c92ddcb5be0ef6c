# A replaced ring took a retired site's rows

**Fixed, but for the catalog's ring.**

**How it showed.** Case `by-hand/replaced-ring-hears-a-retired-site`. Of two sites one was retired, and the other's machine of the cold ring was replaced while its mover was down.
The node caught up from the retired site, and clients were then given that site's rows. They lack every later write, so those are stale reads.

**Cause.** With every disk and every `run.dir` gone, nothing on the ring knows of the retirement ([0905](0905-a-ring-that-lost-every-marker.md)). Only the catalog does.

**Fix.** A node always keeps its note in `run.dir`, also an empty one. One with neither that nor a keyspace of rows is *blank*. If all of a site's nodes of a ring are blank, they hear no other site until a mover has vouched for one.
The mover asks for that node's doubt, which names its run, then reads who is retired, and answers with both. So the word of a mover that was paused counts for nothing. It gives none while a retirement is under way.

**Tests.** That case, which failed before and now says ok. It first checks that such a node still catches up from a site that is not retired. `FenceInquiryTest.aSiteWhoseNodesAreAllBlank…` has the rule.

**Cost.** Two more bulk calls. One mover a site makes one of them on each ring without the catalog, every 15 s.
A site that has replaced all its machines of such a ring waits up to 15 s for a mover of this release, or for `go-on`. A node that has lost only its disk, or has a neighbour that has not, waits for nothing new.

**What stays.** No mover can run without the catalog, so its ring cannot wait for one, and 0905 shows that nothing else can know. `FenceInquiryTest.aCatalogWhoseMachinesAreAllReplaced…` is expected to fail.
Nor is a ring blank whose disks and notes all go back to before the retirement, in every remaining site. It looks like one that has rebooted, and to wait there would tie every such reboot to a mover. That was built later, in [1020](1020-an-old-ring-took-a-retired-sites-rows.md).
