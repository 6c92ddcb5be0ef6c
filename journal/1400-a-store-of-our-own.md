# 1400. A store of our own

## The problem

At 4,500 nodes some are always down, and dozens reboot each day. Commit 8daf97dd, on embedded Cassandra, does not work there.

| what happens at that size | how it is known |
| --- | --- |
| A node with 1 GB that reboots under writes pulls 919 MiB to make up for 1 MB, and votes after 44 s. At 4 TB that is 17 to 39 hours | one run, then projected |
| With 0.3% of nodes down, fewer than 1% of moves of 256 shards are purged without waiting for a dead machine | the real code of moves, on fake ports |
| A fence needs every node of a site, and the repair after a retirement would take 2.8 years | read, and calculated |
| No node can be added, drained or given a new address, and there are no racks | tried |

## The options

The figures in this section come from throw-away prototypes on rocksdbjni 11.8.1, which were measured before the store was written, on one busy machine with cached data.
They had no leases, catalog, timeouts or catch-up, so they are a floor. They were not measured again for this entry.

1. **Keep Cassandra, and use its membership.** Version 5.0 changes a ring by gossip and a sleep, which by its source can give a stale read. Its cure is a Paxos log, and Decant may have no consensus service.
2. **Own the replication, and keep Cassandra as a local engine.** A request cost 389 µs of CPU on that engine, 311 with a new layout, and 302 on RocksDB. So the engine by itself gains little.
   But it brings 92 private dependencies, and starts in 3.6 s and 280 MB where RocksDB takes 0.5 s and 80.
3. **Own the replication, on RocksDB.** Chosen, for membership and failures rather than for speed.

| | 8daf97dd | prototype |
| --- | --- | --- |
| µs of CPU for a request on storage, four sites, 5,000 a second | 687 to 787 | 297 to 331 |
| the same in one site, 9,000 a second | 350 to 403 | 192 to 212 |
| the same on servers | 204 to 215 | 101 to 107 |
| greatest rate with p99 under 20 ms, on 8 cores | 9,000 and 12,000 | 30,000 twice, and 12,000 on a noisier ramp |
| CPU seconds of a verified move of 982 MB | 31.4 | 10.2 |
| space back after a purge | about 4 s | 0.2 s |

The prototype's copy was not shown to be gentler on clients: at 53 MB/s it raised the p99 of writes 2.4 times, through the disk's syncs.

The design was checked first in one randomised model in which all its parts compose. A first draft failed there in 17 ways. The rules that mend those are safeguards now, each with a story in the simulator.

## The formats

They were fixed before any other code, so that conditions, patches, expiry and feeds need no further one.

- **A claim lies beside the cell, and not in it.** Inside, merging a claim into a row would mean a new checksum, made on a node, and the checksum would no longer reach from the server that took the write to the one that shows it.
  A claim at or below the row's own timestamp is dropped, which keeps the merge associative and nearly all rows without one.
- **Old cells are unchanged.** Turns, deadlines and patched fields go in a new kind of cell, which wraps a plain one as its base.
- **A plain row's fingerprint is its length and checksum,** which cost nothing, since its version's random tag already tells it apart. Patched rows and the catalog's have many cells of one version, so theirs is 64 bits of SHA-256.
- **An order lists runs of shards, each with its group.** A storage without runs has the bytes that it had, so catalogs on Cassandra still open.
- **Calls and a node's records are tagged fields in the wire format of Protocol Buffers,** read by about 350 lines of our own. The library was passed over because `store/` must stay on the JDK alone, so that the simulator runs the real encoding too.
  An unknown field is refused unless its number marks it as a hint. The cost of the reflection has not been measured against generated code.

A wrong guess: adding fields to `Storage` and `Row` seemed to leave Cassandra's side alone. Its bulk calls are encoded by reflection, so all of them changed. `FormatsTest` caught that.
