# The long runs of nodes and sites

Each ran once, on four cores, which is half of what the long form asks for. So the usual traffic was only 80 requests a second.

| scenario | failed requests | figures |
| --- | --- | --- |
| `growing-ring` | 0 of 75,073 | The two sites' disks ended within 3.0% and 2.5% of even. Each change copied about 2 GB, 1.00 times what had to move |
| `new-machines` | 0 of 12,435 | On 321ddb68 |
| `given-up-node` | 0 of 3,580 | On 321ddb68 |
| `lost-rack` | 0 of 17,648 | Six replicas were rebuilt 99 s after their machine fell silent, with `replaceAfter` at 30 s. The movers were killed on the way, and a new one counts afresh |
| `rebalance` | 0 of 21,051 | Seven disks ended within 13% of even, and the second plan was empty |
| `add-site` | 0 of 25,930 | A fifth site joined during a batch of 60 moves |
| `some-sites` | 0 of 8,015 on the way to two sites and back | Later 48 lost their connections as servers were killed, and 16 failed in the cut |

## The 521 failures after a fifth site had joined

That run of 1862 was starved. Its log has a median read of 76 ms at the end of the join, 333 ms in the next 95 s, and 499 ms after that. Forty of the failures were `429 overloaded`, and the rest `503`.
A build and a run of tests on other clusters had begun on the same six cores 21 s before the site served.

The other guess was that something burns CPU once a site has joined. In the run above, each of the five sites took about 0.75 cores after the join, and the median read went from 70 ms to 74 ms.
The 521 were not reproduced: the short form, with three sites, lost no request beside a second cluster.

## A site without a list of its nodes

`PUT /v1/sites/NAME` needed a body. Nodes whose site is unknown now knock at their seeds, and the call takes those that have.
If none has, the site is only listed. Recording it as added would have used up its name, and held up every retirement, for a typing error.

## Smaller findings

- The time of an outage counted towards replacing a node, so the last nodes to return from a long one would have been replaced at once. The count now begins again.
- `by-hand/rendered-hosts-come-and-go` swaps a host and adds a site as the render advises, with host names under TLS. The render had given no advice for a site.
