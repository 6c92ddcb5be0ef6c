# Reads beside an unfilled replica reach feeds (open)

An outside test found this cost of 2886. A node had missed a move, and its neighbour was down. A scan then made the feeds report 142 of 12,000 unchanged keys, since a read gives the unfilled replica each row that it lacks, and that is logged.

The write-back is what keeps a later read from going back, and no unlogged one was tried. 2886 stays, as those reads had failed before. `by-hand/reads-beside-an-unfilled-replica-flood-feeds` is expected to fail.

The same test left two leads. Beside a full primary amid a move, a feed gave 503, as `Documents.rows` lacks the way out of 2881. And an unfilled replica with a full disk cannot second a read.
