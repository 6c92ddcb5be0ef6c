# Power loss after the cheaper writes

Nodes now write their commit log directly, sync other sites' writes in batches, and keep files by storage. `kill -9` tests none of that, so the power was cut on separate machines.

Four sites, each with a ring of three and a machine for two servers and a mover. Clients ran on a machine of their own: 1,600 requests a second with batches and scans, on 40 tables of 0.2 to 30 MB.
All the time, 24 of these were moved, cancelled and rolled back. At the end, keys were read back and every table was scanned in every site, and the whole record was checked.

| code | what lost its power | moves, cancels, rollbacks | reads / writes checked | violations | every site served again after |
| --- | --- | --- | --- | --- | --- |
| d95b530 without a554418 | one node; later all 16 machines at once | 2,276, 634, 324 | 3,772,082 / 588,904 | **0** | about 95 s |
| 7b784c7 | one node; then, while it caught up and with every disk held to 400 operations a second, all 16 | 206, 47, 33 | 1,449,421 / 245,473 | **0** | about 2 minutes |

The loss of one node failed no request. After the loss of all, three sites were back within about 50 s, and one took the rest of the time, in both runs.
In the first, its three nodes spent 70 s catching up from each other, where the others took 13 to 17. We did not find out why.

**What this cannot show.** These machines keep a direct write even if it was not synced. So the test would catch an acknowledgement that came before the write, but not a missing `O_DSYNC`. That flag is in Cassandra's source, and its
flush of the device was in our profiles. There was no control run with a broken commit log, as [0082](0082-power-loss-and-cuts-on-separate-machines.md) had.

**The load hung once, at its end.** A server had lost its power between an answer's head and its body, and the load's timeout ended with the head. We closed that socket by hand, and the request counts as failed. The timeout now covers the body, as the Java client's already did.

## A paused and a killed node

On the same machines, at 88fae09, one site took 5,250 requests a second and each other site 875. That is 70% of the 7,500 at which its p99 was about 50 ms in two windows of 10 s, and 320 in the third; its nodes used at most 1.6 of their 4 cores even at 9,000, so they were not the limit.
One of its three nodes was paused for 30 s, and later killed for 30 s. **None of 1,158,685 requests failed.** p99 in ms, in windows of 5 s:

| | reads | writes |
| --- | --- | --- |
| the 40 s before | 24 to 132, median 31 | 34 to 147, median 46 |
| paused | 21 to 66 | 30 to 80 |
| dead, and catching up | 18 to 59 | 28 to 84 |

The hosts were busy, which flatters the comparison. Only two of the four sites' records could be checked, with no violation: we had started the load over the files of one that was still running.

**A false alarm.** That earlier load was still reading back after a minute, in two sites. Repeated, one site reported 25 lost writes. The five that it listed were reads in the first 6 s of traffic, of rows that another site had just preloaded.
We had not audited the preload, as the load demands. A scan of every table in every site then found every row.
