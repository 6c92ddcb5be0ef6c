# The newer calls, checked from outside

## The problem

Conditions, patches, expiry, prefixes, feeds, and nodes and sites that come and go were all built at once, while the paths of copies and requests were rewritten.
The outside checker of [the last check](1740-the-promises-checked-from-outside.md) knows none of those calls. So someone who wrote none of the code made three cases from the API's text, before the code was there, and added [their promises](../lab/PROMISES.md).

| case, in `by-hand/` | what it does |
| --- | --- |
| `calls-to-the-letter` | Edges, bad input, tokens, backups, and what two sites keep after a cut |
| `machines-to-the-letter` | Refusals, racing drains, a write's last copy, and a table in one site |
| `all-calls-in-a-storm` | Clients that know each right answer, under moves and faults. It records every request |

A storm's clients repeat a write with its reservation until it is answered, so hardly any outcome is unknown. Up to six calls on one key then need only a search of their orders to show that they are linearizable.
The cases take minutes and draw at random, so CI does not play them. None was run against a feature that was broken on purpose.

## The runs

All ran on four cores, often two clusters at once. The outside checker had a new seed each time, and 2.5 to 4 minutes of faults.

| commit | shape | seed | requests | verdict |
| --- | --- | --- | --- | --- |
| 1f396deb | small | 700304 | 54,086 | ok |
| 1f396deb | rings | 337876 | 46,263 | ok |
| 07ab098c | three | 492665 | 44,486 | ok |
| d350b8c0 | wide | 464467 | 29,084 | ok |
| 5c27e7e6 | rings | 805230 | 29,406 | ok |

Fifteen of the outside scripts of earlier bugs were played on 1f396deb, and all passed. Both cases "to the letter" passed whole on d350b8c0.

| commit | the storm had | requests | moves and cancels | verdict |
| --- | --- | --- | --- | --- |
| 1f396deb | plain writes | 15,177 | 42 | ok |
| 1879f708 | `atLeast`, prefixes, placements in some sites | 25,940 | 42 | ok |
| 1ce11f29 | also proposals, and a node that is given up | not counted | | **FAIL**: the first two findings below. It was stopped |
| 4f381246 | all calls for documents | 46,165 | 22 | ok |
| 94fc4f28 | those, placements in some sites, and two drains | 17,252 | 9 | ok |
| 94fc4f28 | three tables of 48 MB | 11,202 | 4 | ok, but all four were cancels |
| 832fab2a | all calls, and a new site | 29,184 | 12 | ok |
| 3b5559a6 | three tables of 48 MB | 31,525 | 13 | ok |
| 3b5559a6 | two nodes that are given up, and return | 64,827 | 11 | **FAIL**: a node did not catch up. No answer was wrong |
| 3b5559a6 | a new site, and no faults | 18,539 | 21 | ok, and no request failed. Both drains were refused, which was no rule yet |
| 5c27e7e6 | three tables of 48 MB, conditions and patches | 20,118 | 3 | ok |
| 5c27e7e6 | drains in one site, and no faults | 5,417 | 31 | **FAIL**: one drain of three was refused. No request for documents failed |

Faults without a break kept moves at their first step, so a storm now leaves up to 15 s after each. Large tables still moved seldom, and their fills under faults have had little testing from outside.

## What was found

| the fault | seen on | now |
| --- | --- | --- |
| **An acknowledged write was undone.** A client's proposed version was ahead of the site's time. It gave that write up and wrote the key again. The first try then arrived, and won | 1ce11f29 | Clients take only quick readings of the clock (84e7a222). The storm's client does too, and did not see it again. The Java client was not played |
| A new node was named for a live seat just before a neighbour died. Its join waited for the dead node, whose seat had no other candidate | 1ce11f29 | A spare takes the dead seat first (8686e938) |
| Two drains at once both got 202 for one spare, and neither ended | 1ce11f29 | One gets 409. The case passes |
| A batch's rollback skipped a table whose later move had been cancelled | 1879f708 | The case passes |
| `node give-up` refused, as the spare was already named for the dead node's seat in the catalog. A removal with `acceptLoss` from another site worked | 3b5559a6 | [Mended](1841-early-drains-and-five-changed-tests.md), and played again only in the simulator |
| A drain gets `409 nowhere-to-go` in the first seconds after a node is added, though three nodes would remain. It was taken 5 s later | 3b5559a6 | Still so on 5c27e7e6, and [mended since](1841-early-drains-and-five-changed-tests.md) |

## Where the checks were wrong

- A node that reboots beside a dead one waits for it, by design. The storm waited for that site to take the dead node's removal, and so for ever. It now starts the dead node again if no removal is taken in a minute.
- A small document gets 413 once its patches have named 3 MiB of fields, removed ones included. The manual now tells of that limit, and the case allows it.

Not tried: TLS, a feed that is days behind, reservations older than ten minutes, a rack's loss under load, and a dead machine's replacement after 15 minutes.
