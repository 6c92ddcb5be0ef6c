# A listed group had no record

**Found by** the simulator: seed 30000616 of 030aabb9 (K31). Seed 30008995 (K33) is the same bug: on 7a7b6a39 it passes with this fix alone.

**How it showed.** Feeds failed for good, waiting for "this site's catalog to hear of group". So would erasures, and changes of nodes.

**Cause.** A group's line in the index got out of a site that was being retired, and its record did not.

**Fix.** A process that lacks a listed group's record asks every remaining site. If none has it, it leaves the group out of its lists until the record shows.

**Cost.** One settling read in each process, for each such group.

**Test.** `LostGroupTest`.
