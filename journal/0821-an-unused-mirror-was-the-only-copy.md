# A cancel purged an unused mirror that was the only copy

**How it showed.** A move was cancelled after its fill, and the primary lost its disks. The mirror had never been live, so it was purged without a carry, and the last copy of an acknowledged write with it.

**Cause.** "It holds only copies" is true only while the originals exist.

**Fix.** Before the load, each site stores marks in the source's logs. Such a mirror is left out of the carries only if every replica of the source vouches for those marks.
To carry in any case would be simpler, but every early cancel would then read the whole table, and operators cancel when a cluster is short of time.

**Test.** The story `a-primary-is-emptied-under-an-unused-mirror` breaks a promise without the rule.

**Cost.** A mark, a read and a write of the catalog before each load. The record is one more proof, in the same format.
An early cancel compares its mirror if a replica of the source is down, if either ring keeps no logs, or if the site had not begun to load.
