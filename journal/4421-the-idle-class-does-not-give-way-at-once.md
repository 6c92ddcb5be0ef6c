# The idle class does not give way at once

**The problem.** Beside a move, reads' p99 was 1.7 to 2 times that in held slots, and a quarter of a core did as much harm as a whole one. So no budget could have kept the limit.

**How the causes were found.** A throwaway build wrote down each request, ingest, sync, deletion, long turn of a loop and collection, with the machine's one clock. Each slow request was matched with what it overlapped, and so was a stretch of the same length at a random moment. Settings and holds took turns of 1.3 to 2 s in one warm cluster.

| a read that took over 1.25 times the held p99 met | of such reads | of random stretches |
| --- | --- | --- |
| an ingest | 22% | 11% |
| a collection on a node | up to 11% | 0% |
| a long turn of a loop that only hands a result back, or answers a read | 48 to 76% | 18 to 27% |

The wrong guess was the ingests. They last 2.5 ms here, and explain little. Turns that should take 50 µs took milliseconds, so their threads had no core. `perf`'s trace of the scheduler then named who had it:

| clients' threads waited, ms in each second | held | during the copy | during the disk work |
| --- | --- | --- | --- |
| in all, counting waits over 0.4 ms | 13 | 65 | 51 |
| behind threads **of the idle class** | | 16 | |
| behind compaction | | | 23 |
| behind loops | 8 | 26 | 14 |

Three or four of the six cores were idle on average. A thread that wakes does displace an idle-class one. But when a request's thread is itself displaced for a moment, as by the disk's writer, it has had more than its share, and Linux's scheduler (EEVDF) may pick the idle-class thread next. It then looks again at its next tick, up to 4 ms later. And this kernel prefers cores that are awake to idle ones.

| option | reads' p99 over held | verdict |
| --- | --- | --- |
| Slices offer their core every 60 µs (`sched_yield`) | 1.74 against 1.64; but waits behind them fell from 30 to 13 ms a second | Taken, on the trace's evidence |
| Compaction, freeing and the compilers in the idle class | During the disk work **1.09 against 1.64 and 1.70** | Taken (`LentThreads`). [2160](2160-a-thousand-machines.md) forbids that for good, so they leave the class when they get no core for a second, when a disk is far behind, and without clients |
| Compaction's pace refilled every millisecond, for every 10 | Not measured by itself | Taken |
| A slice of 100 µs from the kernel (`sched_setattr`) | Two spinning threads still took turns of 4 ms | No use without the kernel's fine timer |
| Real-time priority for loops | Not tried | It would starve a client on the same machine |

**The first two together,** switched in turns:

| | without | with |
| --- | --- | --- |
| A node and a server on each of three cores, 0.15 cores, 10 MB/s, 14 to 16 s of each: reads / writes | 1.71 / 1.50 | **1.18 / 1.24** |
| 32 cores, a budget of one core, five runs pooled | 1.40 / 1.31 | 1.25 / 1.23 |
| The same with a sixth run, on a noisier host | 1.39 / 1.34 | 1.37 / 1.37 |

On 32 cores the slots with both changes also happened to store a third fewer bytes, for 7 to 14% less CPU. So the gain there is small or none.

## What still binds

**A process's first move.** On 32 cores, with JVMs that had served clients for only 12 s, the first batch of 850 MB gave reads **4.7 times** the held p99 (2.3 to 16.6 in six runs). Counted on six cores, a node then links 466 lambdas and loads 230 other classes, in about 430 ms, much of it on its loop and on all three replicas at once. It also throws away about 130 compiled methods, Netty's loop among them. A server links 196, and throws away 50. No budget helps, since the cost does not grow with the bytes. An archive of classes from a training run would remove most of the linking, and only a rehearsal before a process is ready would remove the rest. Neither was built.

**Ingesting beside writes** was not built. RocksDB stops writers during an ingest in any case, for one of the five syncs, and replicas now share ingests.
