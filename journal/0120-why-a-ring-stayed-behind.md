# Why a ring stayed behind

**Problem.** On a ring 70% busy, healing a cut failed 13,754 requests, and the ring stayed behind with hints and repair at their least (0101).

**Wrong guess.** That the repair's rate walked over a cliff. In all three collapses below it never passed 512 KiB/s, and in two it lay at 32 KiB/s. Healing is only the push. A burst of clients does the same.

**Cause.** We counted what a request costs. On a ring that keeps up, a server sends 1.00 statements a call, and hardly any read asks a spare replica. On one that is behind, it was **2.9 to 3.0 statements, and about nine reads in ten**.

- A server asks another node when one has answered nothing for 10 ms, since "a busy node still answers something" (0031). But a busy node also collects garbage, or waits for a core. At each such
  silence its *whole queue* went to another node. The unit test's slow nodes were never silent. With 30 ms of silence in every 200, they are sent 15,000 statements for 5,000 calls.
- A coordinator asks a spare replica after 10 ms at most. Once there is a queue, every read waits that long.

| option | verdict |
| --- | --- |
| a repair that rises more slowly, or steers by p90 (not measured) | would remove one push of many, and `backlog` has no time to give |
| an allowance for hedges (not built) | a node that really pauses needs all of its calls sent again |
| **patient hedges**: a silence must also be twice the running median of answers, up to 1 s | ends the collapse. But on a ring that is over 1.5 s behind, a paused node's oldest calls time out unhedged |
| `speculative_retry = 99p` (not built) | remembers for minutes, and counts the repair's reads of other sites |
| **patient spares**: every 100 ms a node doubles a table's wait, up to 1 s, if over a fifth of its reads asked a spare, and eases it once few do | recovers sooner. It sets a field of Cassandra's own |

## Measured

One virtual machine of 8 cores, two sites, 100 tables, five reads to a write. Each site's three nodes shared two cores: with one each, as in 0101, the two left were too few for the clients and servers.
The behaviour was switched within the same running processes. The machine's speed changed twofold meanwhile. Each line is one run; p99 is in ms, for reads / writes.

| a cut of 60 s, and the 60 to 75 s after it | requests a second, and busy before | failed | p99 |
| --- | --- | --- | --- |
| as it was (the processes' first healing) | 1,800, about 60% | **3,294** | 1,944 / 3,711 |
| both | 1,800, 65% | 0 | 22 / 52 |
| as it was | 1,800, about 35% | 0 | 5.5 / 12 |
| patient hedges | 1,800, 35% | 0 | 4.5 / 10 |
| as it was, and already behind from a higher rate in the cut | 3,470 | **17,014** | 4,207 / 5,435 |
| both | 3,470, 64% | 0 | 29 / 81 |
| patient hedges | 3,470, 70% | 0 | 36 / 90 |
| as it was | 3,470, 69% | **39,726** | 4,502 / 5,722 |

The first collapse had lasted 75 s when we switched both on. Within 10 s the reads' median fell from 37 ms to 4.

| 6,700 a second for 5 s, then 4,200 for 20 s; two runs | failed | p99 in the 20 s |
| --- | --- | --- |
| as it was | **39,516** and **1,729** | 4,624 / 5,849 and 2,832 / 3,756 |
| patient hedges (the second run began before the ring had recovered) | 0 and 0 | 235 / 513 and 728 / 1,724 |
| both | 0 and 0 | 16 / 35 and 10 / 24 |

With a node paused for 15 s on a ring 37% busy, p99 was at most 1.3 times normal with both, and 1.6 times without. The pause at 71% (0102) was not repeated.

## It made `backlog` fail

With both, on that same machine, the long `rush` **failed** (p99 of writes 180 ms after healing, 10.7 normally), and `backlog` had not read back 110 s after its node was killed, where an earlier pass took 66.
We suspected the machine, whose speed swung twofold. On a steady one `rush` passed, but **`backlog` failed again**: after 134 s one mover of eight had followed its trail, of 989 keys.

That is about 8 keys a second, which is the repair's lowest floor. The floor of 0101 rose quickly only while clients were five times slower than usual, and fell at each good lap. We take it that the scenario's own
reading back used to swamp the ring through its hedges, and so lifted the floor; now it only slows clients by two or three times. So the earlier passes had rested on the very collapse that we had mended.

The table above shows that the repair's rate was never the danger. So the floor is now simply the routine rate, 256 KiB/s, unless clients are swamped. It no longer rises to 512.

| one run each, beside other work | `backlog`: the cut's writes, s (limit 60) | `rush`: p99 of writes after healing, and normally, ms |
| --- | --- | --- |
| patient hedges and spares | **over 120**; we ended it | 21, 24 |
| and the plain floor | 49; we ended it before its round | 31, 46 |

That other work made "normally" slow in both, so these two passes of `rush` prove little. [0125](0125-the-checks-of-the-first-release.md) has the last check.
