# Slowing an import that outruns replication

**Problem.** A write is acknowledged in its own site, so nothing held an import to the speed of the others. 10 million rows left "sites agree up to" 747 s behind ([0295](0295-change-logs-on-real-machines.md)).
But a site that is cut off must go on taking writes, and there replication stands still.

| signal | |
| --- | --- |
| the bytes of hints | Comes soonest, but a cut leaves none now, and one dead node would slow every import |
| the age of "sites agree up to" | A gap, a silent node or another site's trouble holds it back too |
| **this site's round has not caught up for 45 s** | Speaks only of this site's writes. In a cut it counts only from 250,000 keys |

An import is a batch of 100 writes or more. Such batches are slowed to 1,000 writes a second on each server, and never stopped, since the movers that raised the flag may have died. The ninth that waits gets `429`.

Two sites of three nodes with 4 cores, both importing. One run each.

| import | took | the agreement was at most | hints |
| --- | --- | --- | --- |
| 6.0 million rows, with the default budget | 303 s, slowed for about 75 | 156 s old | none |
| about 10 million in batches of 1,000, with the budget lifted | about 13 minutes, slowed for two thirds | 173 s old | up to 0.9 GB a node |

At the end of the second we killed every process and deleted all hints. The age then reached 283 s, with the restart.

On a local cluster in a cut, batches went from 17,000 writes a second to 1,000 and `429`s, and single writes were all answered, in 6 to 18 ms from then on.

**It swings.** The second import ran unhindered for about 40 s, in which the other site dropped writes and hints piled up, and was then slowed for two minutes. Its mean was 13,000 rows a second, against 27,000 unhindered.
A rate that follows the repair's own would waste less. We did not build it. An import in batches of under 100 is not slowed at all.
