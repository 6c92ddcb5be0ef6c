# An old disk that seems intact hears a retired site

**Since fixed:** see 0840.

**How it showed.** Case `old-disk-hears-a-retired-site`. A node's data and its `run.dir` were both put back to before a retirement, while the only witness that had seen a later disk was paused.
All 40 writes that the retired site took meanwhile were then in that node's site, and stayed there after it had caught up. With the witness awake, none crossed.

**Cause.** A node whose disk seems intact is sure of its fence, and this one had lost its marker. Nothing on the machine can tell, and the retired site had not seen the later disk.

**Tried.** To have such a node inquire until it is open helps only if a witness answers within a second, and then it is told that it is old anyway.
To have it inquire for as long as it takes would close the hole. But then any restart in a site of one node would drop every other site's writes for as long as a third site is down. Neither was built.

**What helps.** A node takes nothing from a site that its configuration no longer lists, which is step 5 of [a lost site](../docs/runbook.md#a-lost-site).

**Test.** The case, which is expected to fail. The third marker of 0761 catches this on one machine, and the case then said ok. So it now deletes that marker, as a new container would.
