# Where a move's steps go

[1801](1801-what-still-keeps-moves-noticed.md) and [2000](2000-moves-are-paced-by-the-site.md) left guesses. So we logged every request, pause, sync, ingest and load of a view, and each turn of a loop over 1 ms, and read every thread's CPU and waits.
A request over 1.25 times the quiet p99 was put down to what overlapped it most in its site. That is a likely cause, and no proof. All real runs had 32 cores and carried this logging.

## 500 MB in four sites

Each line is one run of 53ef2a98 with `lab bench move --megabytes 500 --rate 2000 --warm-up 20 --quiet 8`. No request failed, but the record was not checked.

| the JVMs' options | MB/s | µs a row | CPU s of the full compilers, in nodes and movers | reads' p99 before / during, ms |
| --- | --- | --- | --- | --- |
| as shipped | 28.4, 23.4 | 401, 420 | 35, 37 | 5.1 / 8.0, 7.1 / 10.6 |
| the quick compiler alone | 25.3 | 433 | | 4.5 / 10.1 |
| a large first heap, on huge pages | 25.6 | 430 | 37 | 3.5 / 7.0 |
| no traps for unseen branches | 27.9 | 374 | 26 | 4.9 / 11.7 |
| inlining four calls deep, and compiling sooner | 30.9 | 329 | 10 | 3.7 / 7.2 |

Of about 200 s of CPU, the copy took 59, the nodes' loops 41, the full compilers 37, the writing threads 22, the movers' loops 15, and unpaced reads 8. Loading classes and linking lambdas, our first guess, took under 1% of the loops.

- **The catalog made 1,900 syncs a second,** beside 3,200 of the tables. Moves that are spread out share no calls: in the simulator, 48 at once make 16,000 calls, and four a second make 110,000.
- **Slow writes** waited for an ingest, which holds the writer for 9 to 13 ms, or for a sync. Each took 3 to 4% of all writes in the two quietest runs.
- **Slow reads** mostly had no single cause. Then came long turns and reads from files. Collections and views each took under 0.5%.
- **Threads waited for a core** while half of the cores were free: the writing threads for as long as they ran.

## What was built

| change | by itself |
| --- | --- |
| Less inlining. We ship nine calls deep, and the usual thresholds, which did not slow requests | At four deep, the full compilers took 14 and 13 s in a batch, and not 54 and 35 |
| `ShortSlices` for loops and disks' threads | Beside a spinning thread, a sleeper's 90th percentile of delay was 0.3 and 0.1 ms, and not 3.1 and 1.0. With the other changes, writing threads waited 0.6 to 1.0 times as long as they ran, and not 1.2 to 1.9 |
| After a burst, the catalog's streams between sites gather for 50 ms, and not 5 | Those spread-out simulated moves pulled 8,143 times, and not 17,631 |
| No chunk waits for its checkpoint, and a mover's full compiler gives way | Not measured |
| The look at free space waits only half a second beyond most nodes' answers | Every move had waited for every node, and so for 5 s if one was silent. That may be the wait in [2160](2160-a-thousand-machines.md), and has not run on many machines |

## 2,000 small moves among 15,000 tables

One run each, in one site at 2,000 requests a second. Every batch took 48 or 49 s, and every answer was right. The first run had the busiest host.

| | p99 of reads / writes before, ms | during | after | CPU s of the nodes' loops and writers |
| --- | --- | --- | --- | --- |
| before these changes | 8.5 / 12.6 | 17.2 / 31.7 | 4.9 / 9.8 | 50 |
| with most of them, and portions | 6.8 / 11.1 | 11.5 / 16.8 | 5.7 / 8.7 | 56 |
| before, with a large first heap, huge pages and a hedge after 2 ms | 4.8 / 8.4 | 7.3 / 12.0 | 3.6 / 6.7 | 34 |
| with both | 4.7 / 7.3 | 6.9 / 11.1 | 3.3 / 5.6 | 46 |

With all that we kept, 1,500 moves among 10,000 tables took 36 or 37 s in three runs. The reads' p99 was 11.3, 11.7 and 13.0 ms, against 6.2, 7.2 and 5.8 before, and 3.4, 4.9 and 5.8 after.
So **1.25 is still missed.** The earlier hedge was never tried by itself, and is the first thing to try.
The slow requests met a long turn of a node, or were a server's first for their table, and read the busy catalog. None of these runs showed the slow reads after a batch that entry 2000 saw among 70,000 tables.

| dropped | why |
| --- | --- |
| A mover's batch of calls in portions of 16 reads, 2 ms apart (c78b37dd) | See the last two lines. The nodes had as many long turns as before |
| Letting a batch go as soon as it has 16 reads | 48 simulated moves took 2.6 s and not 4.2, but 27,000 calls and not 16,000 |
| Starting a mover's first 128 moves up to three times more slowly, and a batch with 64 orders, since a third or more of the slow reads came in the first fifth | In turns with those three runs: 40 s, and 11.2, 12.0 and 9.5 ms, against 5.4, 8.1 and 4.5 before |
| An inventory that looks up only the shards that have changed | About once a second, one still took 3 ms of some node's loop |
