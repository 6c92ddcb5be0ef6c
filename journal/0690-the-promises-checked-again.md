# The promises, checked again

Someone who wrote none of the fixes held them to [the promises](../lab/PROMISES.md), with the outside checker that is described there. It starts every node as its own process, and records what clients and operators
send and get under up to three faults at once. Then it lets the cluster settle, retires a site, and judges the record. **No rule was broken in seven runs.** Each had a new seed, none was repeated, and none is left out here.

| commit | seed | shape | minutes of faults | requests | of which failed | moves | faults | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 220f5646 | 9101 | `rings`, without the additions below | 6 | 72,351 | 2,060 | 282 | 45 | ok |
| 14c51518 | 9102 | `three` | 6 | 77,535 | 4,305 | 105 | 28 | ok |
| a4fea3a7 | 9103 | `rings` | 6 | 50,971 | 3,303 | 164 | 38 | ok |
| ed3aa6d7 | 9104 | `wide` | 5 | 46,608 | 3,975 | 109 | 23 | ok |
| a5229311 | 9105 | `cql` | 7 | 85,421 | 1,912 | 196 | 54 | ok |
| a2436776 | 9106 | `rings`, without the retirement | 2 | 18,353 | 791 | 56 | 15 | ok |
| a2436776 | 9107 | `three` | 6 | 121,059 | 2,051 | 292 | 40 | ok |

`three` is three sites of three nodes, and `wide` two of five. `rings` is two sites of three for each of two placements and the catalog. `cql` is two of three, with no bulk port.
*Moves* are those promoted, cancels and rollbacks included. *Faults* also counts the kills and pauses of neighbours that go with a bad disk. Requests may fail: the faults often take a site's quorum.

## What was added to the checker

On 555dafc it had met only four of the known bugs. So it got more of the requests and faults behind them.

| added | how often it happened |
| --- | --- |
| All of a ring's disks in one site come back empty, or old and rebooted, half of the time in a lag or cut. The site's clients stop first, and its operators too if the ring has the catalog, until the others have their writes | 6, of which 5 took the catalog. In 3 a paused server slept through it |
| An emptied node is started with `--founding` | 6 |
| A running node is started a second time, and then killed | 3 |
| A mover is paused in a batch, which is cancelled, or paused and resumed | 6 |
| A server is paused with reserved writes in its sockets. They are retried on another, and their keys written again before it wakes | 11. With those of the usual load, 12,342 writes had reservations, and 365 were acknowledged twice |
| Puts and deletes in a table that is being restored, which may also be moved | 3,843 writes, nearly all in the last run |
| Noise, half messages and silent connections on the ports of a node or server | 7 |
| The link between two of three sites is cut both ways | 1 |
| A node's inventory is deleted with its SSTables, the catalog's too | among the 11 deletions of files |
| Puts with `Content-Encoding`, a digest, a patch's type or a forged reservation | throughout |

There are three new rules. All tries of a reservation get one version, and none a 400. A write during a restore is above the restored version. No move of a batch begins to mirror after the batch has ended, and is then promoted.
From the fourth run on, faults came closer together, and kinds that had not been drawn went first. The last two runs favoured some that had been rare.

No rule was loosened, and none was wrong about the new behaviour. A restore under writes is never killed, since one that is run again after its end rightly refuses a table that has changed ([0645](0645-a-restore-that-is-run-again-checks.md)).

## Seen in the logs

A node that has set its system tables aside logs `IndexOutOfBoundsException` for each write that reaches it before it has its tokens, up to some hundreds in a second. Those writes fail before they are stored. It is only noise.

## What was not checked

- **The additions were not run against 555dafc,** so they have not been seen to find the bugs that they are for. Two of the new rules were seen to fail on made-up histories; the one about batches was not.
- Limits on time and on the share of failed requests. The machine was overloaded for all but the end of the last run. Still, no recovery after the faults took longer than the documents allow.
- Commits after a2436776. The first changes how the Java client sends a batch, and the checker sends its own batches over HTTP.
- A loss of power; a full or stalled disk; TLS and passwords, and so what a stranger can do to a ring that has them; a storage node's clock; an upgrade; builders; stock Cassandra.
- Four sites, one node a site, two sides that retire each other, a lag of over 30 s or a cut of over a minute, tables of over about 30 MB, and what a purge leaves on disk.
- D16, D17, T8, M1, M4, M5 (but by its effects), M11, M14, M16, M18, P5, P6, R10, S5, S6, S11, S13, S15, S17, S18, S20, K3, K6, K7, A1, A5, A6, A8, A9, N1, and most of A10. The project's own tests have those.
- The README's known issues were not aimed at. The rules excuse X1, X12, X13 and X14, but not for the tries of a reserved write. After a delete that got no answer, any 404 for its key is excused.

Most known bugs need a timing that random faults seldom meet, so these runs show less than the scripted cases and the simulator do about any one of them.
