# A request's CPU beside MongoDB's

**The problem.** A study had found 0.50 of MongoDB 7.0's CPU in one site, and the target is 0.33. But nobody could repeat that: each store had another client, neither was in the repository, MongoDB's were near their limit, and Decant's compilers were left out.

**The method** is `lab/peer/compare`, which [the lab's page](../lab/README.md#beside-mongodb) describes. One program gives both stores the same traffic in turns, on the same cores, and counts all CPU of their processes. Where their promises differ, MongoDB has the cheaper setting: its reads are not linearizable, and it asks for no password.

MongoDB was 7.0.34. No request failed, and every get had a whole document of its key.

| three turns | Decant, µs | MongoDB, µs | ratio | gets' p99, ms: Decant; MongoDB | puts' |
| --- | --- | --- | --- | --- | --- |
| 3,000 a second on three cores of a busy Xeon | 455, 459, 448 | 816, 827, 807 | 0.56 each | 11, 14, 8; 8, 12, 12 | 22, 30, 19; 31, 51, 48 |
| 4,000 on five cores of an EPYC, whose host was short of CPU | 494, 503, 505 | 903, 931 | 0.55, 0.54 | 261, 30, 42; 14, 13 | 277, 52, 62; 54, 41 |

The second run shared its disk with other clusters, and a time limit cut off its last turn. Decant's tail was clearly the worse there.

**Decant takes about 0.55 of MongoDB's CPU, so the target is missed.** [4660](4660-what-binds-a-request.md) says what binds. MongoDB does more, with its queries, indexes and transactions, and this traffic uses none of that.
