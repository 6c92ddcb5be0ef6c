# Plain writes as rounds

**Open** (K6, W25), and found by a review. A failed plain write can land after a later patch or conditional write, and undo it (2584). A fix was built and measured, and taken out again.

**Why nothing cheap can do.** East's write W fails, lies on one replica, and from there reaches west, which reads it. East's other two replicas have heard nothing, and take a patch P. If a failed write undoes nothing, P's version must be above W's. But those two cannot tell this from a run in which west wrote W, and there the API puts P's version below W's. So a quorum must know of each plain write before its row leaves.

Its version alone is not enough. A round could then only go above it, and would so beat another site's plain write for the sake of one that may never land. The round needs the document, and must be able to refuse it for good. That is a ballot.

**The attempt** (5bc0f123) sends each plain write's row through a round. In the story of `AssumptionsTest` the patch then builds on the failed put. No seeds were run on it.

| 32 writers, 1 KB, one site on 3 shared cores, three spells of 10 s | as it is | as rounds |
| --- | --- | --- |
| writes a second | 1,524 to 1,679 | 496 to 610 |
| CPU of nodes and server for each, ms | 1.02 to 1.18 | 3.26 to 4.07 |
| bytes to disk for each | 6,946 to 11,355 | 18,357 to 21,000 |

**Why it is out.** The CPU alone could be paid. But every document then goes through the catalog's ring, whose at most 64 ballot groups never grow, and which also keeps the leases. A site's writes would no longer scale with its nodes. Ballots in the table's own groups would scale, but break at a move's switch.

## A used reservation

**Open** too (W12): a plain write gets no 409 for a used reservation, nor does a request for one that a plain write has used. Of two plain writes that race with one reservation, one must be refused and leave no trace, which again takes a ballot before the row. Today they are two writes with two versions, and nothing is lost. `DocumentWritesTest` has a test that is expected to fail.
