# The promises, checked on the faster moves

**The problem.** Since c3ad84e4 fills are verified by their logs, steps go in cohorts and bundles, gets skip the mirror during `mirroring`, clones resume, and there are backups and policies. Work on speed has lost writes before. So an outside test, which shares no code with the product, recorded what clients sent and got on real processes under faults. **It found no lost write and no stale read.**

## Storms

Each key has one writer, which repeats a reserved write until it is answered, so every key's state is known exactly. Most keys are seldom written, so no later write hides a loss. Documents have 40 bytes to 800 kB, and are put, patched, deleted, written with conditions and left to expire, while their tables move without a rest. At the end, with no repair, every key is compared in both sites, with each node paused in turn. A restored table is held to what had been acknowledged before its point. This checks B1 to B4, B6, B12, B13, D4 to D9 and K28. A document that was deleted behind its back failed it, as it should.

| commit | what it adds | requests | moves, cancels, rollbacks | faults | restores |
| --- | --- | --- | --- | --- | --- |
| dc5dea3d | Most kinds of fault, on starved cores | 6,834 | 31, 14, 7 | 10 | 3 |
| 35352bc9 | Nodes killed, slowed and set back amid fills of 120 MB and more | 44,248 | 70, 18, 17 | 17 | 14 |
| 49c836f6 | Nine servers a site, so direct handshakes. Paused and isolated servers | 46,383 | 167, 52, 37 | 37 | 0 |
| c2f886fa | Six kills amid clones, three drains, new nodes, and reboots of a site | 44,890 | 57, 18, 16 | 22 | 13 |
| 2275a2dd | A rolling restart from c3ad84e4, and the level's rise amid moves | 52,267 | 85, 30, 12 | 16 | 0 |
| 2275a2dd | Two rings of one node, so none is paused at the end. Dead mirrors, and one unasked cancel | 49,636 | 63, 22, 5 | 18 | 10 |
| 3bc34ce1 | Empty and old disks, beside cuts and lags | 58,850 | 62, 20, 10 | 24 | 15 |

In all, 682,021 writes were acknowledged, 780,022 reads checked and 3.6 million keys compared. The first two and the fourth did not check that a point has nothing from after its end. Faults came at random, and none was aimed at a piece's verifier or reader.

## Other checks

| check | commit | result |
| --- | --- | --- |
| The outside check, on three nodes a site | dc5dea3d | No violation in 25,785 requests, 42 promotions and 23 faults |
| The same on three rings, with two bad disks three times | 25ac52ea | None in 64,058 requests, 156 promotions and 34 faults |
| The same on five nodes a site | 25ac52ea | None in 70,634 requests, 121 promotions and 35 faults |
| Every kind of call on the same keys, with feeds and collections | dc5dea3d | None in 9,896 requests, 9 moves and 10 faults |
| Eleven kinds of row, at 77 sizes around each buffer's limit, through four moves and a restore | 35352bc9 | Equal, and those with a deadline expired |
| Points, restores, and reverts beside writes, a move and a mover's death. Damaged objects (K28 to K32) | dc5dea3d | As promised |
| The same for guests, between a promotion and its switch in a cut, and through a retirement. Tokens' limits | c2f886fa, 25ac52ea | A backup went on showing its retired site. Fixed in 12af0303 |
| A point of three sites, restored in a cluster of one | 3bc34ce1 | Equal, writable, and its deadlines hold |
| Archiving, warming, splitting, pins, a window, a budget, a cut and an unasked cancel (P29 to P31) | dc5dea3d | As promised. Writes failed for 37 s beside the dead mirror |

The last of these ended as failed, by two guesses of the test that the contract does not make: an `archive` policy needs `idle`, and may name a hot placement.

## A case that was wrong

`faults-amid-large-fills` had failed once, with `410 reservation-expired` for two writes. Its fault had emptied two disks of the catalog, after which the API allows that answer for a patch. The case then expected a version that it had never got, so its scans failed too. Three such losses under about 4,700 reserved writes gave the same on c3ad84e4 and on 3bc34ce1: only patches got 410 (134 and 70), none of those had taken effect, and every put and delete got 200 and stayed.

A ring of its own for the catalog would have ended the failure, but also the catalog's faults amid fills. So the case keeps its faults. It allows that answer only for a patch, in that site and during that move, and then checks that the patch is there whole or not at all. One run with two of its faults met that answer twice, and passed. D21 now has the exception that the API already had.

## Not checked

Faults in more than two sites, TLS, an S3 store, the relief of full disks, a `rebalance` policy that moves something, the effect of priorities, ETAs, erasures beside slow deletes, lags over 30 s, and tables of more than a few hundred MB.
