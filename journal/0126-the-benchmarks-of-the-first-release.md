# The benchmarks of the first release

Runs on Decant 0.1, before moves and repair used change logs. [The benchmarks](../docs/benchmarks.md) says what is counted, and [0123](0123-measured-a-third-time.md) has the moves of 2 GB.

## Moves

The [baseline](0091-the-baseline.md) is commit 5b64853 with `--cql-only --megabytes 500`: 5.9 MB/s, 1,910 µs a row, small moves
in 2.6 s, and a p99 at least 20 times the quiet one.

### By the table's size

One table, on one node a site, under 200 requests/s: `--nodes 1 --servers 1 --rate 200 --no-references --tables 1`. One run each.

| size | commit | CPU µs a row | MB/s | p99 ratio: reads, writes, moving |
| --- | --- | --- | --- | --- |
| 10 MB | d65c6eb | 435, in a window of 1 s | 9.6 | 1.44, 1.10, 1.58 |
| 1 GB | d65c6eb | 127 | 50.3 | 1.40, 1.35, 2.38 |
| 5 GB | e16faf4 | 164 | 24.8 | 1.19, 1.37, 1.67 |

So a row does not cost much more in a large table, but at 10 MB the steps weigh in. 10 GB would not have fitted the disk. **All three are over the limit for p99**: with a few dozen requests a second in a site,
the pace has too few to learn from.

## A batch

One whole run, of commit e16faf4, on 30 cores of a machine whose other two ran tests. The traffic was 5,003 requests/s, half of the capacity found, and took 18.4 cores by itself.

    ./decant lab bench batch --json

| target | measured | |
| --- | --- | --- |
| 70,000 tables created in 10 minutes | 185 s | met |
| 5,000 moves of 2 GB promoted in 10 minutes, aiming at 2; then purged | 692 s; 701 s | **missed** |
| no violation, no failed request | none in 15 million checked reads and writes | met |
| p99 within 1.25 times | **1.39 for reads, 1.61 for writes** | **missed** |
| within 1.5 times on the moving tables | 1.47 | met |
| a server under 512 MB with every table cached | 438 MB at its peak | met |
| a mover under 1 GB | 915 MB at its peak | met |

p99 in ms, reads / writes: 11.2 / 18.4 before, 12.5 / 23.9 during, 6.7 / 11.5 after. [Journal 0112](0112-a-rate-of-moves.md) has the runs that were not finished,
and [0093](0093-what-the-batch-benchmark-showed.md) those of the design before. A plan over all 70,000 tables took 30 s then, and has not been timed since.

Since then the pace has changed. A run of commit 9293ce7 among 6,000 tables, at 3,833 requests/s, took **662 s, at 1.63 / 1.64 times** (1.65 on the moving tables), with no violation and no failed request.
The whole benchmark has not been run to its end again ([journal 0123](0123-measured-a-third-time.md)).

### With servers paused

    ./decant lab bench batch --tables 2200 --moves 2000 --megabytes 200 --lease-holders 400 --rate 1500 --pause 15 --json

The added lease holders are whole servers without clients, inside the benchmark's process. Four are paused at any time, each for 15 s. Commit d65c6eb, one run each, on two
machines whose hosts were busy. A first run with none paused, on a host so busy that it could not carry the traffic, was cut off at 539 moves.

| | none paused | 1% paused | target |
| --- | --- | --- | --- |
| the longest handshake | 2.8 s | 11.5 s | one lease (10 s and its margin): met |
| until promoted | 202 s | 216 s | twice as long: met |
| p99 ratio, reads / writes | **1.85 / 2.08** | **2.64 / 4.17** | **missed** |
| failed requests, violations | 0, 0 | 0, 0 | met |

### Idle

`./decant lab bench idle --nodes 1 --servers 1 --warm-up 20 --quiet 12`, with 1,000 tables, in cores:

| lease holders | 8 | 60 | 600 |
| --- | --- | --- | --- |
| storage | 1.62 | 1.70 | 2.19 |
| movers | 0.45 | 0.79 | 0.32 |

That is at most 1.5 thousandths of a core for each added holder: no faster than their number. Holders in one process share connections and
some statements, so separate servers will cost more. The catalog scan runs at a fixed number of tables a second; its cost was not measured apart.

### A worn table

`./decant lab bench wear --nodes 1 --servers 1`: the median load of its facts, after 1,000 moves in 8 minutes.

| | moved 1,000 times | new | |
| --- | --- | --- | --- |
| at once | 1,439 µs | 747 µs | **1.9 times: missed** |
| 70 s later | 571 µs | 401 µs | 1.4 times |

Old facts are pruned, but their tombstones stay for at least 15 minutes, which is our guess at the rest. It was not timed after that, nor since the catalog's key changed (8c61600).
A second run, of ce120cb on a quiet machine, was cut off after 900 moves and 453 s, before it timed anything.

## The demo

`./decant demo` took **59 s** after its build: one run of commit e16faf4, on a quiet machine of 32 cores. None of its 14,888 requests failed,
and 224,881 reads and 52,513 writes were checked without a violation. Held to 2 cores it took 107 s (123 s on a44e0da, beside other work), and a whole `mvn verify` (of f605a7c) 49 minutes; memory was not limited. During its move, with one server frozen, p99 went from 5.5 to 40.9 ms
for reads and from 9.2 to 79.6 for writes. With mirror writes it had been 2.9 and 3.5 times. The frozen server now holds the move at COPIED, where clients use a ring whose JIT is cold; we
take that for the cause of **7.4 and 8.7 times, where the goal is 1.25**.
