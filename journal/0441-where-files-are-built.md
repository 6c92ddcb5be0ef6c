# Where files are built

**Problem.** What a move may do is set by the CPU that serving nodes can spare, about half a core each. A profile of ring `hot` in a batch, in µs a row for one site, of 36 in all:

| tunnels and the rest of the kernel | building | adopting | JIT | comparing | reading for others | looking at every file for each mark (since mended) | all else |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 13 | 5.8 | 4.7 | 3.4 | 2.4 | 0.8 | 1.1 | 5 |

It is flat but for the network, so the question is who builds, and how many bytes that sends. A file is 0.67 of its rows on `hot` and 0.44 on `cold`.

| design | sent for each byte, `hot` to `hot` | |
| --- | --- | --- |
| a target replica, as in [0040](0040-a-copy-that-stays-in-its-site.md) | 1.35, and 1 more unless it happens to hold the source | replaced by the next |
| **the replica of either storage that has the fewest bytes sent** (`6139431`) | 1.35 for most of a large split; about half of a small table or a merge is still read from others | the default |
| **a machine that serves no clients** (`0ef8197`): a storage node of a ring of its own, in 25 lines | 1 + 2.0, but half of each trip's cost is the builder's | optional |
| each replica builds its own; or pages are compressed on their way | | a loss or a draw by the profile's prices. Not built |

`6139431` also made `hot`'s compressed chunks 16 KiB instead of 4, for smaller files, and a load's chunk 128 MiB, for fewer. Neither was measured by itself.

**Measured** on one site of the rig's shape and one more machine of 4 cores, out / back, warm. The runs alternate, but a build takes too long for turns.

| | MB/s | µs a row: `hot` | `cold` | builder | all machines |
| --- | --- | --- | --- | --- | --- |
| no clients, budget lifted: replicas | 217 / 242, 263 / 211 | 36 / 36, 32 / 40 | 12 / 9, 10 / 10 | | 52 / 48, 45 / 53 |
| the builder | 123 / 123 (cold: 118 / 116) | 26 / 30 | 6 / 5 | 17 / 18 | 53 / 56 |
| both, by the calls in hand (`52fbf25`) | 220 / 234 | 24 / 30 | 6 / 8 | 12 / 12 | 46 / 52 |
| 4,500 requests a second, a share of 18%, paused for a fifth of the time: replicas | 100 / 96, 105 / 91 | 39 / 32, 43 / 43 | | | 41 / 58, 50 / 83 |
| the builder | **120 / 117** | 29 / 21 | | 16 / 19 | 48 / 57 |
| both (JVMs cold, and one slow machine) | 105 / 95 | 37 / 23 | | 15 / 17 | 57 / 67 |

Under traffic the µs are small differences of large numbers, and "back" is charged for requests that `cold` served. Steadier: while running, the serving machines used 6.3 more cores than while paused with replicas building, and 4.8 with the builder, which moved
a fifth more. That is **a third less for each byte**. Reads' median rose 1.15 times and 1.07 times.

**Decision.** Each design loses somewhere, so both stay. Where a ring has clients and a site has builders, they take every load. Otherwise, and when they are away, the replicas do.
The loser is the mixture, `52fbf25`. A builder's calls mostly wait for the serving nodes, so it looked busy just when it should have been used, and the replicas built a fifth of the files.

**Wrong guesses.** After the runs without clients I had the builder down as the loser: half the speed, more bytes, more CPU. One machine tops out near 150 MB/s, with 2.3 cores busy and 450 MB/s through its tunnel. But under traffic nothing
else reaches that. The prototypes' sum, that serving nodes would pay a third, was wrong the other way: they pay two thirds, since they still send, receive, write and compare everything.
My first run under traffic gave 31 MB/s, because a fixed share holds for the builder too. Squaring a replica's cost, to prefer the local one more, saved 2% of the bytes, and was dropped.

**Not tried:** two builders in a site, TLS, and building without a JVM that embeds Cassandra.
