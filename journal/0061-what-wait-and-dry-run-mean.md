# What `--wait` and `--dry-run` mean

Both were built the obvious way, and both were found wrong by typing them at a real cluster.

**`--wait`** first returned when the move's state was `promoted`. With eu-west cut off, `decant move promote` on a held move printed `promoted` within a second,
and exited with 0. In eu-west the same move was still `consistent`, and servers there still read the old ring. A script that went on to switch that ring off would
have taken a site down. The state is true of the answering site only.

| wait until | for | against |
| --- | --- | --- |
| the state is `promoted` | the API's own word | the above |
| `expired` or `purged` | certain | 24 hours by default |
| **every site has confirmed the promotion** (chosen), read from the move's timeline | what an operator means by "done" | one more round between sites, under a second in those runs; and it waits out a cut |

A batch still counts a move as promoted by its state. Before switching a ring off, use `decant placement remove`, which is refused until all is purged.

**`--dry-run`** of a move could repeat the server's checks in the command, and they would drift apart. It sends the move as a plan of one line instead, so that the server's own
review answers, with a size and a time. The wrong guess was that the two are the same thing: a plan may leave a table where it is, and a move may not, so the dry run
said "would start 1 move: 0 B" of a move that is refused. The command now checks that one difference.
Other changes have no rehearsal on the server. Their dry run looks up what it can, and so may pass where the real call is refused, as for a bad shard count.

**What a move waits for** was first one clause for each site. In a throttled batch that made a line of 200 characters that said one thing four times, and with a ring dead it
held the driver's dump of a node, hash code included. Each obstacle is now said once, with its sites.
