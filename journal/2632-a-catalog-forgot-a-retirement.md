# A catalog forgot a retirement

**Found by** a review (K20).

**How it showed.** All disks of a site's catalog are put back to before a retirement. It then joins from the retired site, and takes that one's orders. In the story, those delete a live table. Only a line that the operator had to add to the topology kept it from that.

**Cause.** Every node keeps the fences in its note, but only the catalog's nodes were asked for them.

**Fix.** A node that cannot read its catalog greets that one's nodes anyway. It now gives them any fence that they lack. And a node that has just started takes no lease on other sites' word until it has run for two thirds of a lease, so that those reminders come first.

If no running node of a remaining site remembers the fence, only `retired` can still say it. The catalog's record of the retirement is not rebuilt: moves wait for that site, and name it, until it is retired again.

**Cost.** After all of a site's catalog nodes have rebooted, they hear other sites up to 7 s later. The site's own catalog is shut for longer than that anyway.

**Test.** The story `a-catalog-goes-back-to-before-a-retirement`.

**A story that changed.** With that wait, `a-catalog-forgets-a-server-that-has-a-lease` no longer broke without its rule, as too little of a lease of 10 s was left for its move. It now has a longer lease, and breaks P2 again without the rule.
