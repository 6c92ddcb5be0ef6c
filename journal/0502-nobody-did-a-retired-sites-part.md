# Nobody did a retired site's part of a move

**How it showed.** Writes of a site that was then retired had reached every remaining site, and a move purged them.
The cases are `retirement-mid-move-drops-replicated-writes`, `move-after-a-lost-site-drops-its-writes` and `nobody-finishes-a-lost-sites-copy`.

**Cause.** At COPIED each site pushes only its own writes. A retired site's confirmation was no longer awaited, and nobody pushed for it. The simulator left such a site's writes out of its checks.

**Fix.** If a retired site never confirmed COPIED, the others confirm CONSISTENT too, each after a carry and a push. That step is written after the fence, so nothing more arrives.
What comes later from a site that did confirm is carried before the promotion, or at DROPPED ([0500](0500-a-move-promoted-an-emptied-copy.md)).
The new check then found one more way: a retired site's prefill had copied a write into a mirror that never became live, and only that copy had crossed. So once a site is retired, DROPPED carries from such mirrors too.
Before that it does not, as every early cancel would have to read the whole table, and the check leaves those mirrors out.

**Tests.** `a-site-is-lost-before-it-has-compared` and `a-lost-sites-write-reaches-only-the-old-copy` break a promise without their rules, and `a-write-arrives-after-the-comparison` has three sites. `a-lost-sites-write-reaches-only-an-unused-mirror` shows the last way.
Random seeds now lose a site in the middle of a move, and `PurgedWrites` counts a retired site's writes.

**Cost.** Once a site is retired, every move has one more round of confirmations, and lists them under `consistent`. An early cancel then compares its mirror before the purge. No fact changed its format.
The site that writes CONSISTENT sends the confirmations of COPIED along, so that no other takes a late one for missing.

**What stays open.** A carry reads at quorum. A retired site's write that had reached just one replica of a remaining site may be missed, and counts as not yet replicated.
