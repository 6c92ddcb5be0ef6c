# The promises, checked on four sites

The check from outside the project of [0690](0690-the-promises-checked-again.md) was repeated by someone who wrote none of the fixes. It now has four sites, real losses of power, and faults that are aimed at a move's destination.
**No rule was broken.** Each run had a new seed, none was repeated, and none is left out here.

| commit | seed | sites × nodes, rings | faults | minutes of faults | requests | of which failed | moves | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ec9d096c | 9201 | 4 × 3, one | those of 0690 | 5 | 135,653 | 3,203 | 135 | ok |
| ec9d096c | 9202 | 4 × 3, one | all, the destination's disks first | 6 | 122,494 | 10,062 | 374 | ok |
| 217dfbe5 | 9203 | 4 × 3, one | power, single disks, batches, retries | 5 | 74,880 | 11,485 | 348 | ok |
| 7332c99c | 9204 | 3 × 3, two | the destination's disks, single disks, retries | 6 | 45,797 | 2,925 | 56 | ok |
| 549863f4 | 9205 | 4 × 1, three | the destination's disks, retries | 2.5 | 43,626 | 218 | 344 | ok |
| 9b30c399 | 9206 | 2 × 1, three | the destination's disks, in both sites in turn | 3.3 | 13,491 | 261 | 57 | ok |

*Moves* are those promoted, cancels, rollbacks and those of batches included. All runs but 9204 and 9206 ended with a retirement. In 9202, 9203 and 9205 the retired site left moves half done and had a batch of 150 tables.
The machine's load was up to 400 on 32 cores, so nodes came back slowly, and a run had only 4 to 36 faults. No limit on time was judged.

In 9202 and 9203 the power was cut 10 times: of one node, of two, of a site, and of two sites at once. No disk was taken for damaged after a loss of power alone.

## Can it find anything?

0690 left that open. These runs were on 555dafc, each with only the faults named, and with two sites.

| fault | seed | what it found |
| --- | --- | --- |
| Writes wait in a paused server, and are retried on another | 9251, 9255, 9257 | tries with different versions, and later writes undone. With the command line's own retries too, but not over TLS, probably as a paused server never ends the handshake |
| A mover is paused in a batch of 1,200 tables, which is cancelled | 9251 | 384 tables moved after the batch had ended |
| A backup from a clock that was ahead is restored under writes | 9251 | 483 writes below the restored version |
| A site leaves moves half done, and is retired | 9251 | writes from before its `replicatedUpTo` were gone |
| Puts with `Content-Encoding`, a digest or a patch's type | all but 9256 | they were accepted |
| A move's destination loses its disks, site after site | 9252 | 2,259 stale reads of one table |
| An emptied node is started with `--founding` | 9253 | stale reads, all three times |
| One running node is started a second time | 9253 | **nothing** in five times: it caught up from its neighbours |
| So is every node of a site, and they are killed in a cut | 9255 | lost writes |
| A server sleeps through the loss of its site's catalog, with a lease of 90 s | 9254 | stale reads and a lost write. Nothing with the usual lease (9258) |
| Strangers on a ring with a password | 9255 | five nodes ended |
| A whole site comes back on old or empty disks | 9259 | stale reads and lost writes, with three nodes a site. Nothing with one (9258) |
| A loss of power, with the commit log's sync turned off on purpose | 9256 | lost writes |

Most of those faults were sharpened first, after the cases that had shown the bugs. The rule that no move begins to mirror after its batch has ended has failed only on a made-up history: the 384 moves were also *ordered* late, which an older rule reports.
Cuts between two of three sites and deleted inventories were not run on 555dafc. The bugs of such cuts need a full disk or a dead third site, and the check cannot see them.

## Seen, and no violation

- When a site's movers wake while another's stand still, its `replicatedUpTo` trails by as long as those have stood, here by 60 and 105 s. That is the cost named in [0731](0731-a-whole-sites-clocks-claimed-writes-that-were-still-to-come.md), and errs on the safe side.
  The check waits for that time before it takes a site's disks, and gave up after a minute. So in 9204 and 9205 only the first site lost its destination. It now waits for three, and in 9206 both did, once.
- An old disk beside two nodes that had just lost their power took 151 s to catch up, as it pulled from the other sites too.
- Twice the compactor logged `Unknown CF` while the schema was first made, and said that it would try again.

## Not checked

- Commits after the last in the table.
- A stalled disk: the check has that fault now, but never drew it. TLS, and the longer lease, on the new code.
- A held mirror that loses its disks on the new code, and a destination that is lost in two sites in turn where there are over two sites, or three nodes in each.
- A full disk, XFS, an upgrade, builders, stock Cassandra, two retirements, and the promises that 0690 lists as left to the project's own tests. The README's known issues were not aimed at.
