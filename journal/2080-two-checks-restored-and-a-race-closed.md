# Two checks restored, and a race closed

## A small fill is not read again

**Problem.** The wide run allowed five readings of a table, and not three, if its mover had crashed (1921). A small table has no checkpoints, so the next mover began again.

| option | cost |
| --- | --- |
| Checkpoints for every table | Two more writes to the shared catalog for each chunk of each small move |
| Ask the receivers what they have | A round trip more in every pass, and the move's count of rows would be short |
| **The sender remembers its last 512 chunks, and answers a repeat from memory** | No call. It does not help if the next mover picks another sender |

Only the last was built. It is as safe as a checkpoint, since only a receiver calls a shard filled. The excuse is gone from the check. Two runs of two sites of 60 nodes, with 778 moves, then passed, and in CI's run none of 82 moves read its table over three times.

## A feed outlasts a retired placement

**Problem.** Every feed of a site expired once all sites of any placement were retired, and the checker excused every 410 from then on.

A change that still exists can be missed only if its table was moved off that placement, since a fill logs no old row. So the mover now records, beside the feeds, how far the source's logs reached. A feed expires only if it is behind such a record of one of its own tables.
Lineages hold the same vectors, but not their groups, so every replica of the site would have had to be asked. Logging the moved rows again would spare the 410 altogether, and send whole tables between the sites.

**The check is not as strict as it began.** It still excuses a 410 if one of the feed's tables has left a placement that is gone, however far the feed had read. Two stories pin both sides of that line. Feeds that 0.3.0 made expire as before, as its movers recorded nothing.

## Two creations with different separators

The gap that 1880 argued is real, and wider: adding a second site opens it too. In the story `a-lone-sites-promotion-surfaces-under-another-separator`, 0.3.0 serves a table with both separators.
A lone site promoted a creation without COPIED, and a mover that counted two sites then saw no sign of a promotion on its way. A lone site now takes that step too. What that adds to its creations was not measured. The form with a retirement has no story of its own.
