# Forty JVMs on one machine

**Problem.** The default local cluster is 24 storage nodes, 16 servers and movers, and the link. It must start on 2 cores and 24 GiB, and
serve the demo within 2 minutes on 32. All figures here come from a busy shared machine: trust the CPU times more than the wall times.

**Starting one node**, until Cassandra says that it has started:

| options | wall | CPU |
| --- | --- | --- |
| G1, both compilers | 4.2-5.1 s | 10.2-11.2 s |
| the same, with a class data archive | 3.7 s | 8.7 s |
| serial collector, C1 only (*frugal*) | 3.6 s | 4.8 s |
| the same, with the archive | 2.9 s | 3.9 s |

I expected class data sharing to be the lever. It saves a fifth, but the archive takes 8 s to make and is a 72 MB cache to keep right across
builds, so a cluster of fewer than 9 nodes loses by it on a fresh clone. Not kept. The optimizing compiler costs far more.

**Serving.** One site of 3 nodes on 4 cores at 500 requests a second, storage's CPU seconds in each 20 s after the preload:

| | 0-20 s | 20-40 s | 40-60 s | 60-80 s |
| --- | --- | --- | --- | --- |
| both compilers | 53.9 (C2: 23.8) | 49.5 (23.6) | 34.5 (11.3) | 26.7 (3.8) |
| frugal | 29.9 | 31.1 | 30.1 | 28.9 |

With the start and the preload, C2 takes about 28 s of CPU in each node, since every node compiles the same code for itself. **What failed:** the first
demo at full size used both compilers in all 40 JVMs. Sharing the 32 cores with other work, it drove the load average to 500, answered reads in 2 s, and had not
finished after 280 s.

**Chosen.** A cluster that is not timed (the demo, the tests) is frugal, and so is any on a machine with too few cores for it. Benchmarks and real
deployments keep G1 and both compilers, and must warm up. Each JVM is told a small number of cores, so that its pools are sized for its share.
Heaps share a fifth of memory; a node locks its whole initial heap as it starts, so frugal ones begin at half. The delay between sites is switched on last, after gossip and the schema.

Pinned to 2 cores that other work also used, the default cluster (with the 256 MiB heaps that 24 GiB gives) was ready in 230 s and held 10.3 GB, and a table could be
created and moved on it, but its polling alone kept both cores nearly busy. On such a machine use `--nodes 1`.

**The demo since.** Frugal, and with 50,000 documents at 600 requests a second where it had 100,000 at 1,000, it took 84 s on 32 cores that were over half busy with
other work (28 s of it to start), and 124 s in its small form on 2. In both, reads' p99 during the move was far above that before it (129 ms against 8.5, and 179
against 45). These are cold processes on a crowded machine: the demo shows that the answers are right, and `lab bench move` is the measure of latency.
