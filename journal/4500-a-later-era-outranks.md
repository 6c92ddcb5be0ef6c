# A later era outranks a row whose ballot was lost

**The problem.** A conditional write fails with its row on one replica, two disks of its ballots are lost, and a rival is acknowledged. [4082](4082-lost-ballots-end-their-rows.md) has the rival wait until every replica has been asked. But the row can lie where nobody asks: in a copy that a move has left, on a replaced node, on the wire, or on a disk that is put back ([4301](4301-two-rare-answers-end-and-two-stay.md)). It then replaced the rival for good. Four stories showed that.

| option | what it lacks or costs |
| --- | --- |
| A folder that has missed a loss passes on no round's row | It is a check on each route, and we know of seven: joins, handovers, late carries, salvage, repairs, streams and feeds. Disks that are put back together would all be set aside |
| A quorum of the table holds each round's row unseen, before any replica shows it | It is complete. But every conditional write and patch pays a second write, which moves, feeds and erasures must all carry or hide |
| The same with only a claim | The rival knows of a write that it cannot finish. The key must then refuse patches until a plain write comes |
| After a loss, a key's first patch takes a new turn | It drops the patches that other sites make meanwhile, which needs fewer faults than the bug |
| All sites lift their turns together | Every site's patches pause, also in a cut. And another site's patch can lift the lost row |
| Readers have a row of a lost epoch adopted by a round before they show it | It is complete, and costs nothing before a loss. But servers do not call other sites, and such keys could not be read in a cut |
| **The row keeps an era for each site, and the merge drops what an earlier era has from that site alone** | Built |

Only the last was built, and the others are argued.

**The rule.** A site's rounds are one sequence. The first of a new era has read all that the earlier ones are known to have done. So if a row of an earlier era shows more of that site, that is a failed round's, and it is *void*: its turn loses, and its patches are left out. What other sites have patched onto it stays. The rule is in `Row.merge`, so it holds on every route, also one that nobody has found. No clock decides.

**A fifth route** showed when we tried two *old* disks in place of lost ones. They pass for a loss of power, so nothing waits, and a merely silent replica was enough to replace the rival. Unlike the wait, an era refuses nothing, so one now begins after every join in doubt of the ballots. Old disks remember no later count, so such an era is named by the join's second. That clock matters only if the snapshot is from before an earlier loss of power too, and the void row was the key's first since.

**The merge is no longer associative, and no such merge can be.** The void put beats another site's patch that it crosses, the rival beats the void put, and the rival keeps that patch. Rows of equal eras merge as before, eras only rise, and every change is logged, so the replicas end alike. Without a void row, eras change no text and no version. `ErasTest` holds all of that as properties.

**The cost** is counted from the code. A site whose ballots have never been in doubt stores nothing, and each amended merge compares two empty maps. Afterwards each row that a round of that site changes grows by 12 bytes. A batch of votes looks at one more row. No call or sync is added to a request, and a move pays nothing. It begins at format level 6.

**A wrong guess.** The wait of 4082 looked needless now, and three of its stories did pass without their rules. But it still keeps the row from being *shown*, so they now read it in the other site.

## What is left

- **A void row can be shown until its rival arrives.** If it surfaces in a site that lacks the rival's row, as in a cut, reads there return it, and are then taken back. A patch of that site that it has overruled on every replica by then is gone. In the rival's own site the window is that one round. No merge can prevent this, since the row is all that the site has. The second and sixth options would, so it is a known issue. `aVoidRowIsNotShownByASiteThatHasYetToHearOfItsRival` is expected to fail.
- An acknowledged write that both of its table's disks have lost is void too, if one of them is put back after a later era has changed the key. Before, a put of that kind replaced the later write.
- An import takes the eras of the row that it finds. One that crosses the key's first round after a loss can be void.

**Tests.** Six stories whose names begin with `a-void-row` or `a-void-patch` break a promise without the rule. The checkers excuse old ballots, so `a-void-row-outlives-ballots-that-went-back-unnoticed` pins its answer.

## Taken out again

**The eras are not in the product.** They were built in "Let what a site does after a loss of ballots outrank its earlier rounds in the merge of rows" and "Begin a new era after any join in doubt of the ballots", and no release has stored one. A review found that they drop acknowledged writes which had survived before:

- A site's patch had reached another site. In a cut the first lost its power, went on from old disks at an operator's word, and patched another field. The healing erased the first patch in both. The simulator cannot see that, as each of its sites always patches the same fields, so no story pins it.
- A retired home's patch had reached one replica of another site, which was silent while the [new home](4501-a-home-passes-over-a-retained-copy.md) decided that key. The patch was void when the replica came back. No disk was lost, and the checkers saw nothing. `a-retired-homes-patch-outlives-its-silent-replica` now pins that it stays.
- An acknowledged restore of a document was void if it crossed the key's first round after any earlier loss of power. That was shown on the merge alone.

The rule cannot tell a failed round's row from an acknowledged one that its site has not seen. So it traded rare lost writes for other rare ones, left the issue in the README all the same, and cost the merge its associativity, on which every repair and carry rests. When in doubt we keep the data. All five routes are known issues again, each with a test in `AssumptionsTest` that is expected to fail. The second option of the table is the one that would end them.
