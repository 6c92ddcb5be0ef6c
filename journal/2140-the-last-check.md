# The last check

## The problem

The 75 outside scripts of earlier bugs had never been played whole on this store. [Earlier checks](1940-the-newer-calls-checked-from-outside.md) had hardly tried large fills under faults, TLS, or a rack's loss under load, and collecting was new.
Someone who wrote none of the product added twelve [promises](../lab/PROMISES.md) and four cases in `by-hand/`. The case of collecting was written from the API's text, before its code was there.

All ran on five cores, mostly three to six clusters at once. So times say little, and a storm had only some 5 to 25 faults. The cases draw at random and have no seeds. None of the new ones was run against a product that was broken on purpose.

## The runs

**No run lost an acknowledged write, served a stale read, or brought a deleted document back.** All 75 outside scripts passed on 321ddb68, at the first try.

| commit | the outside checker, with four minutes of faults | seed | requests | verdict |
| --- | --- | --- | --- | --- |
| 8e0f1623 | rings | 57417 | 37,385 | ok |
| 8e0f1623 | wide | 288008 | 36,545 | ok |
| c849fa33 | three | 249622 | 47,596 | ok |
| d3c7bd26 | small | 637173 | 33,436 | ok |
| d3c7bd26 | no faults, and a document deleted behind its back | 580127 | | FAIL, as it must |

| commit | case | requests | verdict |
| --- | --- | --- | --- |
| 321ddb68 | `faults-amid-large-fills`: 120 MB, and ten faults, each within a fill | 36,931 | ok |
| c849fa33 | the same | 40,539 | ok |
| 321ddb68 | `a-storm-over-tls` | 21,695 | **FAIL**: feeds were still behind |
| cefa6bfb | a lighter one, without bulk rows, expiry or a new site | 22,500 | ok |
| 8e0f1623 | `a-storm-of-racks`: five racks rebooted or emptied | 22,001 | ok, and no request failed |
| cefa6bfb | the same, also with pauses and cuts allowed | 42,785 | ok |
| 8e0f1623 | `all-calls-in-a-storm`, with collecting moves | 29,474 | **FAIL**: the first finding below |
| 8e0f1623 | the same, with only reboots and removals. It needed `node give-up` once | 26,270 | ok |
| d3c7bd26 | the same, as it is by default | 18,539 | **FAIL**: a feed was still behind |
| cefa6bfb | the same, with the mended check of feeds | 33,781 | ok |
| 3b74a63d | `collected-documents-stay-deleted`, twelve parts | | **FAIL** in two: the second finding |
| cefa6bfb | the same | | ok |
| 321ddb68 | the patches of `calls-to-the-letter`, tightened | | **FAIL**: the third finding |
| d3c7bd26 | the same, held to the corrected manual | | ok |

## What was found

| the fault | now |
| --- | --- |
| A neighbour died while a new node took over a living seat. With one node down, that group answered 503 for about 110 s, until the node was back | Open. It follows from the rule for joins, and is a known issue with a test that is expected to fail |
| A disk from before an erasure was put back. Three minutes later its files still held the documents | It is erased again (d16a11f3) |
| A patch got 413 before the manual's 4 MiB, with a text that said 3 MiB | The manual counts 20 bytes for each field, and the text is mended. The limit is as it was |
| An erasure that waited for an earlier move's retained copy did not say so | It names that move (4b624f48). That was not played again |
| A test of a client that hangs up failed `mvn verify` on e5d6ca44, and passed unchanged on e456aba9. It rested on one draw of the simulator | It now takes either order (8fcf1467) |

## Where our own checks were wrong

- **Feeds.** Both storms that failed had consumers that were still getting full pages after their 120 s, and had not been told `caughtUp` since the bulk rows came. We first blamed the overloaded machine. In the second, pages took 135 ms, and the consumer's own rests and small pages set the pace. Consumers now hurry once the sites agree. The limit is the same, and a false `caughtUp` now fails at once, though no run has reached that rule yet. A reviewer found the check as strict. The full storm over TLS was not played again.
- **Removals.** As [1841](1841-early-drains-and-five-changed-tests.md) asked, the storm excused a refused removal only beside a rebooted neighbour, and then demanded that `node give-up` work. That rule made the first finding. It now also excuses that known issue. A reviewer found it sound, but for a successor that has not begun its join, which it excuses too.
- The case of collecting waited for an erasure before it had read its own feed, and froze a neighbour for good while a damaged replica needed it. Both hung, and were mended.

## Others' changes to tests

All changes to existing tests and checkers from 321ddb68 to 45dd82fb were read. Those that are not listed only follow the code, or add to it.

| change | verdict |
| --- | --- |
| The wide run excuses no crash, and a feed's 410 is excused more narrowly (3672934d, d813de66) | Stricter |
| Only an operator's word excuses a loss, a guest's loss is its own, and short changes of nodes may fail no request (35805871, 791af343) | Stricter: these are the last three rows of 1841. The simulated operator also gives up a group that was founded on two dead nodes, which asks less of progress |
| Checkers learnt of collecting (3b74a63d) | As strict for other tables. For collecting ones they accepted every 410, and any old write's loss after any retirement. Both were narrowed (8ffdcec8). What is still excused is a new assumption in the guarantees |
| A hold halts a running compaction only after 25 looks (53791220) | **Laxer,** as is the product: it crawls on for 12 s, where a hold was to stop all compacting within one. The manual now says so |
| Plain `mvn verify` plays three seeds for eight, and leaves out the simulator's long tests (accedc07, 9f7583a6) | Laxer there. The whole run still has them all |
| The client that hangs up (8fcf1467), and the upgrade's history in a file of its own (ddda5e3d) | As strict |

## As a newcomer

On a fresh clone of e5d6ca44 and two shared cores, the demo passed in 142 s with its build. `mvn verify` failed after ten minutes on the test above, and was not run whole again. Every command of the tutorial did what it says.
A move and an erasure worked from the release archive of e456aba9, outside the checkout, and all 78 links to files in it lead somewhere. Each of the three known issues has a test that is marked as expected to fail.

Not tried: fills of gigabytes, collecting beside a retirement, a feed that is days behind, and reservations older than ten minutes.
