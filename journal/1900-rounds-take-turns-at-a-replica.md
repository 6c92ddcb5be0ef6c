# Rounds take turns at a replica

**The problem.** 200 concurrent votes counted as 35, since a write could not depend on what it had read. Conditional writes, patches and expiries now go by a round of CASPaxos on one key, in ballot groups that no move touches.
The plan was a round of five calls to a quorum, with every request forwarded to its key's server. Three parts were built otherwise.

**Turns in place of forwarding.** Proposers that retry at once overtake each other for ever. Forwarding would need calls between servers, with their own port, TLS and membership, and none exist.
So a proposer first asks one replica of the ballot group for its turn, which costs a round trip without a sync, and tells it the ballot to go above. Each server puts all of its waiting requests into one round.
No promise rests on a turn. Forwarding was not built, so there is no figure for it. A key that all servers of a site want has each wait for a round of every other.

**Rulings stay in the record.** Storing each request's outcome as a row takes three more synced writes, and a read in every round. A key's last eight rulings now stay in its accepted value, and only more are filed.
A round that changes nothing is accepted as done, and writes no row. A randomised model of this variant, on one key, was linearizable in 40,000 mixed histories, and in 40,000 of colliding creations and a closing epoch.
Reading the filed rulings in the same call as the promise is wrong: one replica can answer before they are filed, and another after the value has dropped them.

**Groups of their own.** The first build kept ballots in the site's own catalog, to save a replica on each catalog node. But that database has write buffers of 2 MiB and holds the leases, and an accepted value holds a whole document.
That was seen in the code, and not measured. With separate groups, 16 clients made 202 conditional puts of 1 MB in 15 s, and no lease lapsed. The number of groups is fixed when a site is founded, and does not grow with its ring.

**The cost,** by `lab bench rounds --movers 1 --warm-up 30 --quiet 4`: two sites, on five cores that other clusters were using too, so only the ratios mean much. Medians over those of a plain put in the same window, three windows each:

| table, document, clients | plain put, ms | conditional put | patch | put with a ttl |
| --- | --- | --- | --- | --- |
| 20,000, 1 KB, 1 | 3.6 to 7.0 | 2.48, 2.46, 2.37 | 2.75, 2.48, 2.77 | 1.11, 1.11, 1.11 |
| 20,000, 1 KB, 32 | 37 to 43 | 2.38, 2.40, 2.47 | 2.39, 2.45, 2.42 | 1.07, 1.01, 1.05 |
| 20,000, 10 KB, 1 | 5.8 to 8.2 | 2.46, 2.35, 2.58 | 2.47, 2.35, 2.43 | 0.99, 1.14, 1.43 |
| 20,000, 10 KB, 32 | 53 to 55 | 2.25, 2.73, 2.38 | 2.22, 2.51, 2.38 | 1.02, 1.11, 1.06 |
| 200,000, 1 KB, 1 | 9.9 to 18 | 2.64, 2.52, 2.28 | 2.92, 2.65, 2.75 | 1.31, 0.80, 1.23 |
| 200,000, 1 KB, 32 | 64 to 127 | 2.44, 2.49, 2.30 | 2.33, 2.50, 2.29 | 0.99, 0.99, 0.98 |

A round waits for three syncs and two reads, and a put for one of each. 200 votes counted as 200 in all six runs, in 11.6 to 25.4 s and about 17,500 tries, as those clients do not back off.

**Plain requests** cost the same, within the noise. The commit that added rounds and its parent ran side by side, three times, with `lab bench requests --sites 1 --servers 1 --rate 2000`.
Server and storage CPU for a request went from 425.5 to 430.1, from 648.6 to 642.9, and from 462.7 to 469.0 µs. Ballot groups came later, and are not in those figures.

**What the simulator found.** The backstop raised `replicas-differed` 11 times in 60 runs, wrongly: heads cannot tell which of two amended rows with one root is ahead. It now fetches such rows before it complains.
After a site has lost all three disks of a ballot group, a second try was judged anew. That is beyond what a site survives, and the guarantees say so.
