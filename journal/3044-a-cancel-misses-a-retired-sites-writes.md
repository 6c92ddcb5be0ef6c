# A cancel misses a retired site's writes for a moment

**Found by** `retired-writes-stay-in-one-live-copy`, in one of two plays, on 4045a03b.

**How it showed.** A retired site's last writes had reached only a held move's mirror. The sites' agreement had passed them, and a repair was done. Just after a cancel, one get of 100 gave the older document.

**Cause,** from the mover's log: neither the repair nor the cancel's switch carried those rows to the primary. A late carry did, about 160 ms after the switch.

**Fix.** Only a mover's routine carried between live copies after a retirement, and the repair did not wait for it. Now the repair carries too. That costs a carry each way for a table that is moving, if the retired site had a part in its orders.

**Tests.** The story `a-repair-levels-the-live-copies` got 404 without the fix. The case shows it only if a get falls into that moment.
