# Erasures that waited for ever (K47, W31)

Both were found by reviews, and each story failed before its fix.

**An expired feed.** It can acknowledge nothing more, and an erasure waited until somebody deleted it. A mover that finds a feed behind now asks the logs whether it has expired, for its widest readers and for each narrower one that has ever acknowledged.
If so it marks the feed's position in that group, and goes on. The mark makes the feed answer 410 for good. Without it, a replica that returned with a longer log could revive the feed, which would then miss the erased deletions.
That costs a call to each group, at most once a minute for each feed that is behind. A server of an earlier release does not know the mark. Story: `an-erasure-beside-an-expired-feed`.

**A cancelled later collection.** Once its target is gone, an erasure goes by the latest collecting move since. If that one was cancelled, it is never erased. It has dropped no marker, so it is now passed over. Story: `an-erasure-after-a-cancelled-collection`.

**Waits that stay,** since each can end, and the status names what it waits for:

- A feed that only a narrower token still reads. It has not expired.
- A dead node, whose files have the keys.
- A collection of over a million markers beside a dead node (W31). Without the list, a write's last copy on that node could not be told from a deleted document, and would not be served again. A longer list only moves the limit, at 35 bytes a marker on every replica of the catalog. The runbook said that no move waits, and now names this one.
