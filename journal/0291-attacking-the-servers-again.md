# Attacking the servers again

**Problem.** Two hours of attack had found 18 faults outside the simulator, and they had just been fixed. Did the fixes hold, and what else was there?
Somebody who wrote none of the code attacked the API servers, movers, clients and commands for an hour, on local clusters of two sites. The servers had
256 MiB of heap, as `decant deploy` gives them. The machine was busy, so the timings are weak evidence.

## What was tried

| at | attack | result |
| --- | --- | --- |
| 02:43 | The old faults: conditions, a key with another body, a ring's own contact point, a late delete, a cursor of an earlier table, a retained table under a later one | all refused or kept, as promised |
| 02:44 | 700 documents of 1 MB, 120 deleted, then a scan. Six batches of 336 small and 400 large gets. 40 dripping bodies | all answered, and no process ended |
| 02:44 | Cancel, rollback and redo in seven orders; a table of 65,536 shards moved and purged | **findings 4 and 5**; no document lost |
| 02:46 | Thousands of connections with no token: tiny headers, a path of slashes, pipelined pages | **finding 1** |
| 02:46 | Batches of 16 MB that are one name, one string, one number, or half a million levels deep. 700,000 gets from tables that do not exist | answered |
| 02:49 | 1,400 listings of 1,200 tables, with a reader's token | **finding 2** |
| 02:53 | One site's movers 25 h ahead, with a deleted table, a promoted move and a cancelled later move | all three copies kept; the rollback was accepted |
| 02:53 | Servers 400 days ahead and behind: versions, moves, keys of repeats, delete and create, repairs, revocations | right |
| 02:55 | In a cut: one key in both sites, expire against rollback, promote against cancel, delete and create against writes | the sites agreed after it, with every write |
| 02:59 | 29 odd keys, 47 odd documents, 17 odd queries, bad shapes and bodies, 1 to 100 segments, 1,000 ops on 30 keys, listings of 1,237 moves | right |
| 03:01 | With `--secure --catalog-ring`: those keys and documents through export, import, backup and restore | right. An export keeps equal JSON, and a backup every byte |
| 03:02 | 8,100 TLS hellos that never end | **finding 3** |
| 03:15 | Plans of 10 to 16 MB | **finding 6** |
| 03:16 | One placement added on two rings at once, and servers restarted. Placements with odd names | one got `409`; all documents read |
| 03:17 | `GET /v1/nodes` with a node stopped or killed, and the catalog's node dead | `down` after 1 to 12 s, and `up` again. See "Left" |
| 03:19 | Findings 1, 2 and 6 again, after their fixes | the server answered a get during each |
| 03:20 | 80 connections of up to 60 pipelined requests, chunked and cut at random. Bodies that end early or lie about their length | all in order; nothing stored |
| 03:21 | Traffic, scans and random commands under faults | no wrong answer, but the script failed before its last check: it took SIGHUP, which a local cluster ignores, to end a process |
| 03:27 | A held move with `hot`, `cold` or the catalog lagging by 12 s, while the other site writes | stayed `created` while the lag lasted; the mirror lacked nothing |
| 03:27 | Backup and restore, each killed and run again, with a move between. A damaged part. Ten calls that reach outside a token's prefix | equal documents and versions; refused; refused |
| 03:29 | The faults again, for 5 minutes: 20 pauses, kills, cuts, lags and skews; 61 moves, 48 cancels, 46,697 writes, 57,352 reads, 128 scans across moves | no wrong answer; the sites equal |
| 03:34 | Four tokens and 6,848 connections with all the floods at once | it lived, with 111 MB in use. Another token's get took 0.2 to 0.8 s; 228 warnings were logged |
| 03:38 | With `--secure`: the hellos, slashes and pipelined pages, and the odd keys and documents | it lived, but slowly: 2,500 pipelining connections took over two minutes to open |
| 03:43 | An export of 4,096 names that collide, and of a retained table under a later deleted one | both whole |

The last finding was at 03:15, and the attack ended at 03:43. So there has been no clean hour yet, only 28 minutes.

## Findings

1. **Anybody could end a server.** 4,786 connections, each with 3,900 headers `a:`, filled the heap. So did 5,202 with a path of 4,000 slashes. 6,000 that pipelined
   `GET /openapi.json` stopped it answering until they closed. The budgets began after the token, and a few bytes on the wire become a hundred when parsed.
2. **A reader could stop a server.** 512 listings ran at once, each with a thousand loads: 1.8 million futures. The collector was still thrashing over two minutes later.
3. **With TLS, anybody could end a server again.** The JDK keeps what it has of a handshake message.
4. **A move could not be rolled back a second time by its own id**: `409 already-cancelled`, where the contract promises a new move while the old copy lasts.
5. **`pause` on a move that only retains its old copy** got `202`, and did nothing. Now `409 move-superseded`.
6. **An operator's plan ended a server**: one line of 8 million words, or 950,000 moves. The limit was checked after parsing.

| option for 1 | |
| --- | --- |
| fewer connections | The worst head takes about 400 KB, so some hundreds. The overload scenario alone opens 4,096 |
| limit fields and segments only | About 40 KB each is still over 300 MB for 8,192 |
| **those limits, and count each connection's largest head against an eighth of the heap** | Ordinary heads, of about 2 KB, fit on every connection. The largest goes first |

Pipelined requests now stay bytes until their turn. Every large answer to a `GET` counts against the room for answers, in one place, where two routes had done it for themselves.
Listings have a lane of eight. With TLS there is one connection for each 128 KiB of heap. One token could hold that few, so a stuck connection may now be closed to make room.

The first fix of 4 refused only calls with an `Idempotency-Key`. That let any other client's late repeat cancel the next move, which is the fault of 0250. Now a call without a key
is refused only if a new move has followed the undoing. With the simulator's operators sending no key, seeds 1 to 400 kept every promise.

## Left

- An old copy outlives its `retain` while a later move retains one of its own: 10 s under a move with 1 h was still there after 40 s, and could be rolled back to. So does the unfinished copy of
  a later move, when an earlier one is rolled back. This costs only disk.
- A server that starts while its site has no live node of a ring lists that ring's nodes by address, and only those of its own site.
- A restore op may give the greatest version that it accepts. A later write goes above it, and a backup of that table then stops in its restore.
- Nothing limits the processor time that strangers take.
