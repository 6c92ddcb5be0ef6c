# Narrower excuses

**Found by** reviews ([3416](3416-costs-runs-and-leads.md)).

| check | before | now |
| --- | --- | --- |
| A needless file in `doubted/` | Excused if a lost disk of the group had the write, or on a removed node | The disk must have been put back with it. And no living replica may remember a purge of the write, by one that had the saver's entries of that key |
| A write that must be in `doubted/` | Any file with its text | Of its table, incarnation and key |
| `InvariantChecker.least` | Passed over a shard that only one replica had filled, though a seconder lets that answer | Asks every pair that may answer |
| A group beyond the limit | Excused anew at each lost disk of any group | At those of its own group |
| Rounds after lost disks | Also in later tables of the name, and for keys that were first used after two old disks of ballots | Not those |
| Requests after the recovery | Only for new keys, so a key could be stuck for good | Also for each key that conditional writes and patches had used |

They showed no bug in seeds 1 to 300, or in the stories. No node saved an acknowledged document in those seeds, so the first two rows rest on the stories.

**Test.** With a product that ignores the vouchers of purges, the first check fails `a-join-brings-the-voucher-for-an-old-disk`. The old one did not. The others were not tried on a broken product.

**A wrong guess.** A purge does not wait for one silent replica of a site, which might have the last voucher. But a join copies vouchers, as that story shows.

**What is left.** A key's rounds stay excused in its site from a loss to the end of the run. A table that may be deleted has no check of last copies. `Client` knows a table that is not ready by the failure's words.

**What a seed costs.** A profile showed no waste: none of our methods had over 2.5% by itself. Ten seeds on one core took 241 s with G1, and 212 s with `-XX:+UseParallelGC -Xms2g -Xmx2g -XX:+UseTransparentHugePages`, once each, with the same fingerprint.
