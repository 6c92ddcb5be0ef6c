# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. [The documents](../docs/architecture.md) say what is true now, and these files how it came about.

A file is not rewritten when the code changes. So those before 0305 mostly **use old names** for classes, modules and ideas, and [0305](0305-layout-and-names.md) has the table of old and new ones.

## The design

- [0001](0001-main-job-and-target.md) The main job is a week's batch of moves, and speed counts only while clients do not notice.
- [0002](0002-cassandra-as-the-quorum-store.md) Cassandra is the quorum store, with one partition a shard.
- [0003](0003-the-move-protocol.md) A move is a set of facts that only grows, and each site confirms each step. No lock and no timer orders it.
- [0004](0004-one-ledger-port.md) One port holds the whole catalog, and one thread runs the protocol.
- [0005](0005-how-movers-hear-of-work.md) Movers and servers are notified of a change, and poll only as a fallback.
- [0006](0006-repair-during-a-move.md) A repair is a read at every site's quorum. Its rule for moves was replaced in 0200.
- [0007](0007-a-batch-shares-its-statements.md) All tables' facts share one partition, so that a batch's calls share statements.
- [0008](0008-what-broke-first-at-scale.md) On 144 machines replication broke first, and leases did not.
- [0009](0009-figures-to-start-from.md) What Cassandra and EmoDB cost, measured before anything was built.

## Clusters

- [0020](0020-the-network-between-sites.md) A proxy delays and cuts the traffic between sites, without root.
- [0021](0021-forty-jvms-on-one-machine.md) A cluster that is not timed runs frugal JVMs, so that forty fit on a small machine.
- [0022](0022-secrets-and-founding.md) Storage takes one secret in place of Cassandra's roles, and a ring keeps its nodes.
- [0023](0023-idle-workers.md) Timer slack stops Cassandra's idle workers from burning CPU.

## Storage nodes

- [0030](0030-a-node-that-may-have-forgotten.md) A node that may have lost writes takes writes, but answers no read until it has caught up.
- [0031](0031-a-silent-node.md) A request goes to the node that owes the fewest answers, and to another if that one is silent.
- [0032](0032-the-rush-after-a-cut.md) Hints and repair are slowed after a cut. Replaced in 0101.
- [0033](0033-calls-that-travel-together.md) The calls of one turn of the event loop share a statement.
- [0034](0034-what-each-quorum-leaves-behind.md) Read repair waits for every site, so that a read at `EACH_QUORUM` really repairs.

## Copying

- [0040](0040-a-copy-that-stays-in-its-site.md) Each site copies from its own source, and a target replica writes the SSTable.
- [0041](0041-comparing-without-moving-rows.md) Storages are compared by digests, and then by versions.
- [0042](0042-compaction-put-off.md) Loaded files are not compacted at once.
- [0043](0043-what-clients-feel.md) What clients felt of a copy was not garbage. Files are synced every 256 KiB.
- [0044](0044-steering-by-slow-requests.md) The copy's rate is steered by the share of slow requests.
- [0045](0045-the-move-against-its-baseline.md) The first move benchmark against its baseline.

## The API server and its clients

- [0050](0050-one-thread-and-plain-netty.md) A server is one thread on plain Netty.
- [0051](0051-overload.md) All that a request holds is bounded, and the excess gets `429`.
- [0052](0052-what-a-request-costs.md) What a request costs beside the bare driver: CPU met its target, p99 did not.
- [0053](0053-tokens-and-the-audit-record.md) How tokens are checked and revoked, and operators' calls recorded, without consensus.
- [0060](0060-a-client-that-never-claims-too-much.md) The client keeps to its site, and never reports "refused" for what may have happened.
- [0061](0061-what-wait-and-dry-run-mean.md) `--wait` ends when every site has promoted, and what `--dry-run` checks.
- [0062](0062-a-console-without-a-build.md) The console has no build step and no endpoint of its own.

## Testing

- [0070](0070-a-simulator-of-the-real-code.md) The simulator runs the production code, and not a model.
- [0071](0071-what-the-simulator-found.md) The bugs that the simulator found in the first release.
- [0072](0072-checks-that-can-fail.md) Each safety rule has a story that breaks a promise without it.
- [0080](0080-a-checker-that-needs-no-search.md) The history checker sorts by version, and needs no search.
- [0081](0081-fault-scenarios-that-can-fail.md) Rules were taken out to see whether the fault scenarios notice.
- [0082](0082-power-loss-and-cuts-on-separate-machines.md) Power loss and cuts on twelve machines.
- [0083](0083-evidence-that-a-fault-bit.md) A scenario must show that its fault mattered.

## Benchmarks and batches

- [0090](0090-what-the-move-benchmark-counts.md) The move benchmark counts against Decant wherever there is a choice.
- [0091](0091-the-baseline.md) The baseline: a move through CQL alone.
- [0092](0092-a-batch-is-a-window-of-ordinary-moves.md) A batch is a stored plan, of which a mover orders a window of ordinary moves.
- [0093](0093-what-the-batch-benchmark-showed.md) The first batch benchmark missed two targets.

## Hardening the first release

- [0100](0100-witnesses.md) Peers remember a disk's generation, so that an old disk is noticed after a reboot.
- [0101](0101-settling-after-a-cut.md) Hints pace themselves by their round trip. Its changes to the repair were replaced in 0280.
- [0102](0102-a-paused-node-measured-again.md) With a node paused, p99 misses its limit from about half of capacity on.
- [0110](0110-no-mirror-writes.md) Clients do not write to the target during the long copy.
- [0111](0111-what-else-clients-felt.md) Four things that clients felt of a move, none of them the bytes.
- [0112](0112-a-rate-of-moves.md) Moves begin at a rate, and pay the same rate limit as their bytes.
- [0113](0113-the-move-measured-again.md) The move, measured after 0110 to 0112.
- [0120](0120-why-a-ring-stayed-behind.md) Hedged requests kept a busy ring behind, and now wait longer.
- [0121](0121-whom-a-request-waits-for.md) Processes ask for short time slices, and the JIT for long ones.
- [0122](0122-a-convoy.md) No site copies faster than the slowest.
- [0123](0123-measured-a-third-time.md) The move, measured after 0120 to 0122.
- [0124](0124-half-written-files.md) Half-written files on an old disk are set aside.
- [0125](0125-the-checks-of-the-first-release.md) The fault scenarios' and the simulator's runs on the first release, with their failures.
- [0126](0126-the-benchmarks-of-the-first-release.md) The benchmarks of the first release: table sizes, batches, idle cost, wear and the demo.
- [0127](0127-a-rehearsal-on-144-machines.md) The figures of the rehearsal on 144 machines.

## Moves on change logs

- [0200](0200-states-that-mean-what-they-say.md) `mirroring` mirrors and `consistent` compares the sites, so a move strands no write.
- [0201](0201-every-replicas-log.md) A sweep reads the change log of every replica, or else every row.
- [0202](0202-no-one-clock-ends-a-retention.md) A retention ends only when every site's clock says so, and no later move cuts it short.
- [0203](0203-a-higher-floor.md) The copy's rate has a floor of 8 MiB/s, so that moves end. 0281 raises it to 12.
- [0270](0270-a-change-log-that-outlives-a-kill.md) The change log adds no sync to a write, and still outlives `kill -9`.
- [0271](0271-comparing-both-ways-and-settling-by-key.md) Digests compare two storages both ways, and rows are settled by key.
- [0280](0280-repair-what-changed.md) The repair reads what the change logs list, and not every table.
- [0281](0281-four-limits-on-time.md) Repair pays before it reads and takes the newest keys first. `rush` still fails, and `backlog` on a slow machine.
- [0295](0295-change-logs-on-real-machines.md) On 56 machines a rollback took as long as its move, and a backlog was repaired more than twice.

## Disks and memory

- [0210](0210-a-node-that-trusted-its-disk.md) A node checks its indexes and filters too, and sets damaged files aside.
- [0211](0211-two-lost-disks.md) A pull counts only if the peer did not restart meanwhile.
- [0212](0212-a-list-that-was-never-synced.md) A loss of power blanks an SSTable's list of components, which is written again and no longer taken for damage.
- [0220](0220-room-is-measured-and-reserved.md) A table's size comes from its files' indexes, and a load reserves its room.
- [0221](0221-a-purge-that-ends-and-frees.md) A purge is stamped above the newest timestamp in the storage's files, so that it ends and frees the space.
- [0222](0222-seeing-a-dead-node.md) Each node gossips its state, so that a dead one shows without the catalog.
- [0230](0230-bytes-counted-where-they-are-read.md) A node counts the bytes of a read as it reads, and refuses what does not fit.
- [0231](0231-room-for-each-token.md) One token may hold only twice the room that it leaves free.
- [0232](0232-a-line-that-outlasted-its-overload.md) A long line of calls is refused after a second, so that it does not outlast an overload.

## Names, records and formats

- [0240](0240-a-storage-names-its-ring.md) A storage records its placement's ring, so no later edit can point it elsewhere.
- [0241](0241-every-record-that-is-overwritten.md) Every overwritten record was checked for lost updates.
- [0242](0242-changing-secrets-without-a-stop.md) The storage secret and the authority change in three rolling restarts.
- [0250](0250-a-name-is-not-a-table.md) A table has an id, so that a late command cannot meet the next table of its name.
- [0251](0251-refuse-what-would-be-ignored.md) A request with anything that would be ignored is refused.
- [0252](0252-backup-is-an-export.md) A backup is a scan, cut into parts with checksums.
- [0260](0260-versions-and-codes.md) All that is stored or sent has a version and explicit codes.
- [0261](0261-scenarios-for-a-move-that-waits.md) The lag scenarios let a move wait, and check what `consistent` claims.

## Checks

- [0290](0290-checking-the-new-lifecycle.md) The simulator and every long scenario on the new moves and repair, with the failures and what is still open.
- [0291](0291-attacking-the-servers-again.md) An hour's attack on the servers: four ways to fill a heap, and two wrong answers to commands.
- [0292](0292-attacking-the-storage-nodes.md) Six more ways in which a bad disk spoilt answers or stopped a node, and all else that was tried.
- [0293](0293-the-last-check.md) Everything once more after the last fixes. A loss of power on every machine destroyed the cluster, which is fixed; `cut`, two other scenarios and one seed failed.
- [0490](0490-attacking-the-new-paths.md) An hour against direct reads, pushes, holds and retirements was not clean: large writes in a cut ended nodes, and an empty node caught up from nobody.
- [0495](0495-the-last-check-again.md) Everything once more on the final code. No wrong answer, and every long scenario and loss of power passed. Six seeds failed: a leak after a retirement, and slow repairs.

## The main job on separate machines

- [0400](0400-one-budget-on-each-node.md) Each node admits its own background work by CPU, in place of throttles that steered by latency.
- [0401](0401-what-a-core-of-background-work-costs.md) An extra core adds about 0.45 to the p99 ratio, however it is scheduled. Steering around it gained nothing.
- [0410](0410-the-count-as-commands.md) The rig's count is four commands. It passes its own checks, but one starved machine can flatter it.
- [0411](0411-the-main-job-counted.md) The main job runs at 68 MB/s within the limits, which misses 100. A request costs the nodes 0.4 of what it did.
- [0420](0420-threads-that-sleep.md) Workers that do not poll save up to a fifth of a node's CPU. It also says how the nodes' savings were measured.
- [0421](0421-the-commit-log-past-the-page-cache.md) Direct writes to the commit log save a seventh. Filled segments and syncing in place saved nothing.
- [0422](0422-fewer-packets-between-nodes.md) Rows cross between sites in batches, which saves a third. Facts do not wait.
- [0423](0423-a-stop-that-took-a-minute.md) A node that stopped beside a silent peer took up to a minute, and now takes 10 s.
- [0430](0430-reads-without-a-coordinator.md) Servers read small rows straight from two replicas that agree, which saves the nodes over a quarter. Large rows pay for it.
- [0431](0431-what-else-the-servers-tried.md) No version read, clients' affinity and steering gain too little. Three heuristics are gone, and a paused node was measured again.
- [0424](0424-power-loss-after-the-cheaper-writes.md) Every machine lost its power amid moves, twice, with no violation. A paused node failed no request.
- [0450](0450-files-of-its-own.md) A large storage has files of its own, so a purge deletes them and a load owes nothing. Twenty batches stayed level.
- [0451](0451-when-a-shared-file-is-rewritten.md) A batch's purges are taken together before a shared file is rewritten. A sliver may wait.
- [0452](0452-small-tables-through-the-memtable.md) A small table is loaded through the commit log, which is emptied afterwards. Its batch missed the limit on p99.
- [0453](0453-files-under-kills-and-power-loss.md) What a review of the files found, and six losses of power amid loads, purges and compactions.
- [0460](0460-what-idle-servers-cost-the-catalog.md) Servers renew leases four times a lease and poll less, which halves the catalog's cost and misses a quarter.
- [0461](0461-five-thousand-small-moves.md) 5,000 small moves take about 72 s, but clients notice. Less gathering and an index of the change log stayed, and a rate of starts did not.
- [0470](0470-pushing-changed-keys.md) Nodes push changed keys within their budgets, and movers no longer read them. A cut of 10 minutes settles in half a minute.
- [0471](0471-fewer-and-cheaper-hints.md) A site that is cut off gets no hints, and the others go in batches.
- [0472](0472-slowing-an-import.md) Large batches are slowed while a site's repair is 45 s behind.
- [0473](0473-the-open-failures-and-targets.md) `cut`, `rush`, one seed and the slow demo are explained or pass. A rollback still takes too long.
- [0440](0440-digests-from-the-load.md) Nodes keep the digests of what a load read and wrote, so a comparison scans two replicas and not four. It saves less than was promised.
- [0441](0441-where-files-are-built.md) Replicas build files fastest, but a machine without clients takes a third of the work off them. Both stay.
- [0442](0442-keeping-the-nodes-busy.md) What left the nodes idle in a batch. Smaller pieces, syncs and the idle class gain nothing. A split of 10 GB missed its time.

## Operations

- [0480](0480-retiring-a-site.md) A site is retired once all the others have fenced it. The simulator found three stalls.
- [0481](0481-an-upgrade-from-a-pinned-commit.md) An upgrade goes nodes first, and moves wait while the bulk protocols differ.
- [0482](0482-an-archive-of-classes.md) A short command starts in 0.44 s, from an archive that the launcher builds in the background.
- [0483](0483-what-an-operator-sees.md) A mover keeps ten minutes of traffic for the plots. The dashboard's queries ran on Prometheus.

## The shape of the code

- [0300](0300-warnings-and-nulls.md) Every warning fails the build, and nulls are declared.
- [0301](0301-back-doors-in-one-package.md) The back doors into Cassandra are in one package, and the rest is listed.
- [0305](0305-layout-and-names.md) The protocol is a module of its own, and classes have plain names. It has the old and new names.
- [0306](0306-a-command-that-starts-sooner.md) A command builds only its own verbs. It starts in half the time, which misses the aim.
