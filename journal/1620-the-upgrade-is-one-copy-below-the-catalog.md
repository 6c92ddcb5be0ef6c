# The upgrade is one copy below the catalog

A running cluster of 8daf97dd had to reach the new store without a pause, and Cassandra's repairs, steps and proofs were being deleted at the same time.

## The two designs

**A move for each table** was the plan: give an order from the old storage to a new one, and let the steps do the rest. It was not built, for these reasons, found by reading the steps:

- The source has no log, so each of `created`, `mirroring`, the switch and the purge would read the whole table. The last of them must read every replica anyway.
- A deleted table takes no order, and neither does a retained old copy. The first would have needed a second mechanism, and the second had to be expired beforehand, with its rollback.
- A cancel of such a move would have needed the steps to write to Cassandra.
- Every table's history would show a move that nobody gave.

**One copy below the catalog** was built. Each old storage keeps its id, is given groups, and is opened empty. The facts are otherwise the same, so retention, rollbacks and idempotency keys need no thought. Servers treat the ring and the store as one live set, by the code that moves use. Once no server uses the ring alone, movers read each storage once, at every replica, and mark it. A server that has seen the mark uses the store alone. That needs no handshake, because such a server and one that still uses both share the store.

It costs two things. Every table depends on both stores from the servers' restart until its copy, and not only during its own move. And the rows are logged, so each crosses once to every other site, where a fill would have stayed within a site. Neither design was measured against the other.

## Shutting out the earlier release

The plan dropped each site's own keyspace, so that no lease is renewed. But a server needs no lease for a command. One that woke later could have answered `202` to a deletion, into a catalog that nobody reads. Dropping the shared keyspace too would have left no moment for the last copy.

So the column `key` of each catalog table is renamed. Every statement of the earlier release then fails, the command can still read everything, and nothing is deleted. The table's comment is changed too, since an old process quotes it when it refuses to start.

The earlier release cannot be made to refuse commands, so late ones are taken over by the second copy. That is safe only if no old mover acts on them. A row of an unknown format in each site's server registry makes every old handshake fail, so a forgotten mover can promote nothing. A revoked token cannot wait for the second copy, so new servers read both catalogs' tokens until then.

## A chunk counts only once every site has it

A checkpoint or a mark lies in the shared catalog, and could outlive the rows that it speaks of, if their site lost its disks. For a new write that is an accepted risk, but these rows may be years old and their source is about to be switched off. So each chunk is written, passed by a barrier to every site, and then read back. Writing to every site's quorum directly would have been simpler, and would have sent each row nine times across sites, and not three.

## What failed

- The movers' notifications lie in the same partition of Cassandra as the facts, and were read as a table's. The first cluster had been idle for too long to show that.
- The first run hung when it started the new movers. A stopped mover's pid had gone to a thread of the kernel, which has no command line, and so looked like a process that is still dying.
- A site that was lost between the servers' restart and the copy would have stopped the upgrade for good: the new servers took no retirement, and the old catalog could not be read at every replica. Hence `--retire`.
- A review found that a paused new server could wake after `--go-back`, renew its lease, and serve a catalog that had stopped changing. A renewal now reads the stage too, and going back waits out a lease.
- The promise check found that a new server answered `404` for a move that an old one had just taken. It now answers `503` until the second copy.
- In a local cluster with TLS, new nodes failed every handshake with each other. Each try at founding had issued their certificates anew, while they were reading them.
- With 40 tables, a starved node left the copy's writes unanswered for 5 s, and clients share their lane. A mover now writes two chunks at a time, and not up to 24. The nodes' budgets still do not pace these writes.

## Figures

All on five cores of a machine with a load average of 200 to 400. The first whole upgrade, of 2 sites with 3 nodes each and 58,356 documents, failed none of 43,642 requests. `upgrade-killed-at-each-step` failed none of 19,166, `upgrade-from-stock-rings` none of 13,041, and the scenario none of 27,503. With TLS, going back and a lost site in one run, 53 of 27,599 and then 89 of 31,585 could not connect, while some answers took 14 to 25 s.

The first run of `upgrade-goes-back` failed, as 396 of 28,372 requests got `503`, and it allows 1%. No answer was wrong. A site's only new node was silent for about 25 s after the copy had ended, and so was its old one. Two other clusters were starting on the same cores, so starvation is the likely cause, but that was not shown. A second run, unchanged and on calmer cores, failed none of 11,365. `upgrade-by-hand` without going back failed none of 15,201, but its slowest 1% still took 8 s, for a reason that was not found.

A cluster of 3cafaf5e with TLS and two rings, which was down and had lost its nodes' markers, was upgraded by hand. Its 132,344 documents took 209 s to copy beside two other clusters, and were all there. The copy's speed on an idle machine was not measured.

## Tests

| before | now |
| --- | --- |
| scenario `upgrade`: each node, mover and server restarts on this release, under traffic and moves, and no request fails | The same scenario runs `decant upgrade`, and no request may fail. Tables move before and after it. They cannot move during it, since it waits for that |
| `upgrade-from-last`, `an-old-server-resets`, `restart-within-the-upgrade`, `OldServerStopTest` | Dropped. They were about two releases on one catalog, or on one node's folder, which no longer happens. The scenario `upgrade` restarts the servers of 8daf97dd under traffic |
| a row with a wrong checksum, in `OperationCases` | `upgrade-from-stock-rings` plants one on the ring |
| the cases about stock rings, whose faults went with them | `upgrade-from-stock-rings` |
| `DirectReadsTest`, `CatalogRestartsTest`, `RequiredSettingTest`, and the case of `ReadMemoryBudgetTest` for a size that a replica told | Dropped with their code. The plug-in reads only through CQL, holds no lease on a ring, and has no doctor |
| | `upgrade-killed-at-each-step`, `upgrade-by-hand` and `upgrade-goes-back` are new |
