# Cassandra's idle workers

**Problem.** At light load a request cost storage about 3 ms of CPU, where journal 0009 has 0.4 ms, and an idle node took a tenth of a core. By thread,
three quarters were Cassandra's shared worker pool. After each task a worker polls for the next by sleeping 10 µs at a time, for 10 ms, and on a virtual machine each sleep is dear.
That is a fixed cost for each node: nothing on a machine of its own, and several cores where 24 nodes share one.

One site of 3 frugal nodes on 4 cores of a busy machine, CPU seconds of all three; the first three rows ran side by side, the last some minutes later:

| option | 15 s at 500 requests/s | read p50 | 15 s at 2,500/s | 10 s idle |
| --- | --- | --- | --- | --- |
| as it is | 25.0, 25.4 | 3.2-3.3 ms | 41.6 | 3.3 |
| overwrite the private 10 ms constant with 50 µs (commit 0a208ff) | 17.1, 16.9 | 3.1-3.3 ms | 37.6 | 1.5 |
| kernel timer slack of 500 µs | 17.7, 17.0 | 3.5-3.7 ms | 38.8 | 2.1 |
| **timer slack of 250 µs** (chosen) | 18.7, 17.2 | 3.7-4.6 ms | starved of CPU by other work | 2.5 |

The overwrite is the best by the numbers. It lost because it needs `Unsafe` on a private field, and the nodes would no longer be stock, for a cost that only the local
cluster has. Timer slack is one line in the local launcher, and deployments do not get it. It can add up to 250 µs to each hand-over between threads, so local latencies are a little
worse than real ones. Turning off the workers' renaming (`set_sep_thread_name`) changed nothing.

The rest is not explained by polling: 2.3 ms a request at 500 a second, and 1.0 ms at 2,500. Waking threads seems to be most of it. CPU figures from a lightly loaded local cluster overstate what a busy one pays.
