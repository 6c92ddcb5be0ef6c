# A row that came after its hearing had no voucher

**Found by** an outside test, in which a mirror's ring lagged by 6 s. The move was cancelled, and a collection followed before the purge. Deleted documents were saved in `doubted/`, and 18 of 24 erasures waited for an operator.

**Cause.** An expired copy gets no markers. A document that reached one of its replicas after the hearing was in no voucher of that site. The other site's voucher did not hold there, as this site's fill had not waited for that hearing.

**Fix.** A replica of such a copy is heard only once it has all that a quorum of each site has logged. If that takes too long, the markers are listed, as for a node that is away. Always listing would be shorter, but a table with over a million markers would then wait for a purge that only follows the collection.

**Cost.** A call to each site for each such shard. Beside a lasting lag, a table with over a million markers waits for its end. By reading, a write or a fill's piece that stalls until after the hearing can still be saved.

**Test.** The story `a-lagging-cancelled-mirror-doubts-nothing` failed before. The outside test now erased all 24, in one run.
