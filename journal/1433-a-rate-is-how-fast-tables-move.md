# A rate is how fast tables move

**The problem.** An operator who sets a greatest rate expects N bytes to take N / rate. The rate was charged for the load and again for the comparison, and every mover had an equal share, whether it had work or not.
[1431](1431-progress-counted-half-of-the-work.md) only documented that.

**Fix.** The passes may go over twice the rate, and only the movers that have work divide it. A mover that asks for its share writes a heartbeat to `busy-movers`, so without a rate nothing is written.
Until it has counted the others, it takes the share that it had before. The least rate has the same unit, so that the two can be compared.

The time to the promotion over N / rate, in the simulator: two sites, 12 MB at 150 kB/s, one run each. The first row shows the count of the passes by itself, and the others add the shares.

| movers in a site, tables | Cassandra's model, before | after | own store, before | after |
| --- | --- | --- | --- | --- |
| 1, 1 | 1.89 | 0.95 | 2.01 | 1.01 |
| 3, 1 | 5.62 | 0.95 | 6.01 | 1.01 |
| 3, 4 | 2.79 | 0.94 | 3.01 | 1.04 |

On real nodes, one run each, 20 MB took 20 s at 1 MB/s on Cassandra with one mover, and 41.5 s at 0.5 MB/s on the own store with two sites of two movers.

**Options that lost,** by reasoning and without being built.

- A comparison that is free. Its reads would then have no limit but the nodes' budgets, and half of the progress would pass in a moment.
- A flag in the movers' heartbeats. That changes a record that movers of 8daf97dd read.
- Offering every pass to the other movers. A small table has too few slices for that.

**Cost.** A rate that is already set loads the nodes twice as much, which the changelog says. A mover that begins work adds its share for a heartbeat or two, until the others have seen it. One that ends keeps its share for 3 s.
A rollback on Cassandra has one pass, so it goes at twice the rate.
