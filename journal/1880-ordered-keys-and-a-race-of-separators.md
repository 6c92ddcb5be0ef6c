# 1880: Ordered keys, and a race of separators

## The problem

Listing one product's 52 reviews scanned 100,000. Hashing a key only up to its separator cures that, but it breaks two assumptions: that the rows of one hash fit a page, and that the later of two racing creations is simply a move.

## Ending within a hash

Scans, a fill's pieces, its digests, mends and carries all ended at a hash. A prefix of more than one frame, 32 MiB, could have been neither moved nor copied to a replica that joins.

| option | why or why not |
| --- | --- |
| Put the first bytes after the separator into the hash's low bits | No other code changes, but keys that begin with a date all share those bytes |
| Make checkpoints, slices and lineages go by keys | The whole cure, and it touches every stored range |
| **End pages and pieces at a key, and keep hashes for the bookkeeping** | A replica sends a whole hash before it answers its mover, and the receiver counts a hash once its pieces have come without a gap |

So a fill that is interrupted begins its prefix again, and within a prefix only the node's budget paces it, not the mover's rate. The manual therefore advises about 1 GB at most. Nothing refuses more.
One prefix of 100,000 documents and 100 MB was moved and purged in 17 s on five busy cores, and listed whole in the other site. Nothing larger was tried.

## Two creations with different separators

A row's checksum covers its hash, so rows cannot pass between such storages. The first idea was to void the later creation if the table has a primary. That is not enough: the first one's promotion may have failed, and surface after every site has confirmed the second. The story `a-promotion-surfaces-under-another-separator` then serves both.
The rule is now that of Paxos. An order takes the separator of the highest one that every site has confirmed. A promotion follows a look that showed those confirmations and nothing higher, and a higher order is written before its own look, so one sees the other. The order that stands in has the first one's storage, so it has nothing to carry.

By argument, one gap is left. A site whose last peer is retired during the race promotes without COPIED, and a second mover that still counts that peer does not take the first creation for confirmed. It also takes a promotion that is unseen at that moment. No seed has shown it.

## What a page costs

`lab bench reads --sites 2 --servers 1 --movers 1`, one request at a time, on five cores that other work kept busy. These are the three rounds after the warm-up, and a page is the newest 20 of 50 reviews.

| documents | a get, median in µs | with `atLeast` | a page | a page in gets | in CPU |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 887, 687, 519 | 867, 759, 551 | 1,959, 1,551, 1,175 | 2.2 to 2.3 | 2.3 to 2.9 |
| 200,000 | 975, 723, 683 | 1,191, 723, 951 | 1,927, 1,839, 1,935 | 2.0 to 2.8 | 2.2 to 3.0 |
| 200,000, after the two changes below | 563, 655, 739 | 547, 591, 719 | 1,079, 1,295, 1,535 | 1.9 to 2.1 | 2.0 to 2.4 |

Keys of one hash were encoded anew for every comparison, and a lone storage's page was sorted and merged as if there were two. Both were changed together, so what each gained is not known.
What plain requests pay was not measured: gets differed by 30% between rounds. Their path has gained a test for an empty separator, and a get the look-up of three query parameters.
