# A stalled delete outlived an erasure

**Found by** the simulator: seed 30006640 of 030aabb9 (K14).

**How it showed.** A move showed `erased`, and its target had a marker from below the floor.

**Cause.** A server that repeats a write after a change of view keeps its version. Below the floor it went on if the key had a row, however late that was.

**Fix.** Counting the markers again after an erasure had waited only narrowed this. Now a server never sends such a delete once a collected copy is live, and answers 503. Every other way for an old marker leads through an old copy, whose replicas have all handed over before a site has wiped. Each site now always counts again after that.

**Cost.** Such a delete fails. An erasure reads the table's keys once more. A server of 0.5.0 can still send the marker.

**Tests.** The story `a-stalled-delete-wakes-after-an-erasure`, whose delete succeeds without the fix. `a-stalled-delete-lands-while-an-erasure-waits` expected the marker to be found, and now expects that none is written.
