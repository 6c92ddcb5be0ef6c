# Each server allowed a token's whole rate (K57)

**Found by** an outside test, whose check was then made laxer ([2341](2341-new-storms-and-changed-tests.md)). It is back as it was.

**Cause.** A server knew nothing of the others until a mover had divided the rate. And a quiet token's cap is nearly its whole rate, on every server, so each later flood got that too.

| option | why not |
| --- | --- |
| An even part until the mover has divided | A client of one server among 150 would be refused for seconds, far below its rate, and for good without a mover |
| Every server reads all demands | That grows with the square of the servers, on the nodes that hold the leases |
| **An even part, and a claim when it runs out** | Built |

**Fix.** A server keeps an even part, or twice what it uses. A call that finds that spent waits while the server writes a claim and counts the token's other claims. The rate is split by that count, which is taken again after 250 ms and at each exchange, until the mover's cap can know of it.

**Cost.** A write and a read of the site's catalog for each claim. A call waits for that at most 500 ms. A server with rated tokens reads the roster once a minute. Servers of earlier releases claim nothing, and allow the whole rate.

**Open,** until [3415](3415-bursts-below-a-rate-got-429.md) changed what is saved up. The first servers that a flood reaches find few claims, so its first burst is 1.5 seconds' worth on two servers, and grows with their number. To be exact, each call would need the catalog. `twoServersTogetherKeepToARateFromTheStart` is still expected to fail.

**Tests.** `TokenSharesTest`. Twenty servers that each took themselves for alone served 12,420 calls in 6 s at a rate of 100.
