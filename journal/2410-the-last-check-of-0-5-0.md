# The last check of 0.5.0

Someone who wrote none of the product checked fresh clones of 8dd42fcb. Four fixes followed, and only a part was played again on the final 030aabb9. Nothing ran twice on one commit.
**No run that was judged lost an acknowledged write, served a stale read, or brought a deleted document back. But three cases failed, two reached no verdict, and two targets for idle nodes were missed.**

Most ran many at once on 18 cores, beside a soak, at loads of up to 270. The cases draw at random, and have no seeds.

## The outside checker

Each run had five minutes of faults.

| commit | shape | seed | requests | verdict |
| --- | --- | --- | --- | --- |
| 8dd42fcb | rings | 882786 | 34,240 | ok |
| 8dd42fcb | three | 916750 | 43,267 | ok |
| 8dd42fcb | wide | 255272 | 35,694 | ok |
| 8dd42fcb | small | 536745 | 27,699 | ok |
| 8dd42fcb | no faults, and a document deleted behind its back | 1024263 | 2,706 | FAIL, as it must |
| 030aabb9 | three | 152292 | 74,988 | ok |

## The cases

| case | 8dd42fcb | 030aabb9 |
| --- | --- | --- |
| The 75 outside scripts of earlier bugs | all ok | |
| 22 successors of Cassandra's tests that CI does not play | all ok | |
| Rolling restarts from 0.3.0 and from 0.4.0 | ok: none of 18,169 and 18,067 requests failed | |
| `format-3-opens-whole` from 0.4.0, and `upgrade-killed-at-each-step` from 3cafaf5e | ok | |
| `all-calls-in-a-storm` | ok | |
| The same, with collecting | ok | ok |
| `collected-documents-stay-deleted` | ok in 13 parts | ok in its three on nodes and cuts |
| Storms over TLS, of joins and of power cuts | ok | |
| `a-storm-of-racks` | ok | ok |
| `calls-to-the-letter`, `reservations-grow-old` | ok | |
| `a-storm-of-bad-disks` | **FAIL** (1) | ok |
| `machines-to-the-letter` | **FAIL** (2) | ok, with a changed check |
| `a-return-costs-what-was-missed`, at 1 GB | | **FAIL** (3) |
| `faults-amid-large-fills` | **no verdict** (4) | |
| `a-storm-of-two-releases` | **no verdict** (5) | |
| `a-site-returns-from-a-power-cut` | | ok: 20.3 to 20.8 s, of 30 |
| `a-reboot-amid-fills` | | ok: ready after 5.2 s, of 10 |

The three timed cases had four cores each, with no other part of this check on them.

1. **A bug, whose code 0.4.0 has too.** Half a minute after a shortage of descriptors, a node that said it was ready could not compress a frame, and a move's step failed. Zstd's library loads at its first use, which seems to have fallen in the shortage, and its class then stays unusable until a restart. 030aabb9 tries again. The storm that then passed may not have met that moment.
2. **Two replicas on one rack.** Two drains raced for a spare node, and the one from another rack won. The planner counts only the racks of nodes that stay, so it takes the drain of a rack's last node, with no warning. That was held to be right, as a rack could otherwise never be given up. The runbook now says so, and the check was changed (83307b82).
   The new check is as strict if the first drain wins. If the second does it is **laxer,** as it accepts just what had failed, though that fits the API's "where a site has three". The first won in the later run, so the new branch has not been played.
3. **Open.** The rebooted node voted after 4.4 s and lacked nothing. But the three had read 191 MB, where the limit is 100 and [an earlier run](2280-a-return-votes-before-it-copies.md) had 35. The node itself read 190. Its log does not say what. Write-ahead logs, a compaction or the scrubber are guesses.
4. **The case's fault, and open.** After the second of its ten faults, a damaged file, it froze a neighbour until a scan should end. Only then was the damage found. The rebuilt replica rightly waited for the frozen one, and the scan got 503 until the case's time was up. Meanwhile that replica compared the table in full every six seconds, over 150 times.
5. **The case's fault, and open.** It demanded that `cluster add-node` work while it had crashed all of one site, and killed two of the other's three nodes. Its record was not judged.

## An idle node

These are from 030aabb9, with 40 processes on two cores, about 3.5 minutes after they were ready.

| | measured | target |
| --- | --- | --- |
| Cores, on the catalog's ring | **0.023 to 0.027** | 0.02 |
| Cores, on another ring | 0.009 to 0.012 | 0.02 |
| Memory | 142 to 178 MB | 200 |
| Ready after a kill, once | **2.58 s** | 2 |

## As a newcomer

On a fresh clone of 8dd42fcb and two cores, with Maven's downloads at hand, the build took 32 s. The demo then passed in 62 s, of 90, and `mvn verify` in 550 s, of 600.
The README's move worked from the release archive outside the checkout, and all 81 links to files in it lead somewhere. The one known issue has a test that is marked as expected to fail. The third finding has neither such a mark nor a line in the guarantees.

## Not run

A return at 10 GB, the benchmark of a move on separate rings, and whatever is blank above. The new seeds and the soak were not part of this check, and the list of promises was not added to.
