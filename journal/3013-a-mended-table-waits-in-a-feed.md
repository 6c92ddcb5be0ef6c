# A mended table waits in a feed (open)

An outside test found this gap in [2841](2841-an-unreadable-table-held-up-a-feed.md). Two tables of a group were unreadable, and one was mended. Its changes of that time waited for the other, and its acknowledged ones then came again. None was skipped.

All storages that a feed has passed over share one position, and each would need its own. No fix was tried. Before 2841 every table of the group waited.

`by-hand/a-mended-table-waits-in-a-feed` is expected to fail.
