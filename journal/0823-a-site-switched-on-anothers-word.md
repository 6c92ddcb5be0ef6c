# A site's servers left the old primary on another site's word

**How it showed.** West's mirror lost a write that had reached no other site, east promoted, and west answered 404 until its own mover had carried, which a pause can put off for any time.
The same followed from a second loss during the push of [0702](0702-a-mended-mirror-was-not-pushed.md), and from any loss on a ring without change logs.

**Cause.** One site looked at its own target, and all sites' servers switched. The push made up for some of that, and could itself be overtaken by a loss.

**Fix.** The old primary stays in a site's live set until that site has written that it has *switched*, which it does after a carry of its own. On a ring without logs that carry reads everything.
If later orders overtake the switch, the old primary stays live until the site switches to one of theirs, and is carried from then. A site that confirms an overtaken promotion for a batch's sake switches first. The push before a promotion is gone, as no read depends on it.

To have every site confirm once more before the promotion would need no new fact. But the first site's look would then be as old as the slowest site is slow.

**Tests.** `a-site-loses-its-own-writes-before-another-promotes` and `a-mirror-without-logs-is-emptied` break a promise without their rules. So do `a-held-mirror-is-emptied-in-every-site` and
`a-move-is-released-while-its-mirror-is-down`, in which west now gets no push at all. `a-promotion-without-logs-leaves-a-dead-source` guards the other side. Random seeds now also empty the mirror of a held move.

The new carry made up for four older rules in their stories. Each is sharper now, and breaks a promise without its rule again:

| rule | what its story does now |
| --- | --- |
| `flush-at-gap` | the stale server writes after the last carry |
| `creation-confirms-mirroring` | no mover can read the first storage for 20 s |
| `stand-in-for-retired` | the old storage dies before the promotion |
| `handshake-again` | the mover is stopped after its switch, at the announcement |

**Cost.** One more carry and one more fact in each site. Rings without logs are read once more before a site confirms a promotion. While a site's movers are away, its clients need both rings.
The fact is stored as a release that names a site, so earlier versions read it. Their servers switch at the promotion, as before.

**What stays open** is in [0825](0825-some-look-is-the-last.md).
