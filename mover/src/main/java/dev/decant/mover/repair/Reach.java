package dev.decant.mover.repair;

import dev.decant.mover.config.Limits;
import dev.decant.mover.copy.PageSettler;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Which sites a full repair brings together. Only one that reaches {@link EverySite} or {@link EveryReplica} says anything of
 * the sites. The others stand in while a site is away.
 */
sealed interface Reach extends PageSettler {
    /** Ends every name that progress is stored under, so that a stand-in's never passes for another repair's. */
    String suffix();

    boolean covers(String placement);

    MetadataReads.Pages lines(MetadataPartition partition);

    CompletableFuture<TableFacts> facts(String table);

    /** Fails, before anything is read or paid for, if that would be in vain. */
    default CompletableFuture<Void> check(Storage storage) {
        return Async.done();
    }

    default boolean isStandIn() {
        return !(this instanceof EverySite || this instanceof EveryReplica);
    }

    record EverySite(Ports ports, Catalog catalog) implements Reach {
        @Override
        public String suffix() {
            return "";
        }

        @Override
        public boolean covers(String placement) {
            return true;
        }

        @Override
        public MetadataReads.Pages lines(MetadataPartition partition) {
            return (from, limit) -> ports.metadata().settle(partition, from, limit);
        }

        @Override
        public CompletableFuture<TableFacts> facts(String table) {
            return catalog.settle(table);
        }

        @Override
        public CompletableFuture<RowPage> settle(Storage storage, HashRange range, int limit) {
            return ports.rows().settle(storage, range, limit);
        }
    }

    /** For what a retired site may have left on just one. */
    record EveryReplica(Ports ports, Limits limits, Catalog catalog) implements Reach {
        @Override
        public String suffix() {
            return " at every replica";
        }

        @Override
        public boolean covers(String placement) {
            return true;
        }

        @Override
        public MetadataReads.Pages lines(MetadataPartition partition) {
            return (from, limit) -> ports.metadata().gather(partition, from, limit);
        }

        @Override
        public CompletableFuture<TableFacts> facts(String table) {
            return MetadataReads.all(lines(Catalog.partitionOf(table)), limits.partitionPageLines())
                    .thenCompose(gathered -> catalog.load(table));
        }

        @Override
        public CompletableFuture<RowPage> settle(Storage storage, HashRange range, int limit) {
            return ports.rows().gather(storage, range, limit);
        }
    }

    /** For what cannot be pushed: the catalog, and rings without change logs. */
    record MostReplicas(Ports ports, Limits limits, Catalog catalog) implements Reach {
        @Override
        public String suffix() {
            return " among most";
        }

        @Override
        public boolean covers(String placement) {
            return !ports.changeLog().covers(placement);
        }

        @Override
        public MetadataReads.Pages lines(MetadataPartition partition) {
            return (from, limit) -> ports.metadata().settleAmongMost(partition, from, limit);
        }

        @Override
        public CompletableFuture<TableFacts> facts(String table) {
            return MetadataReads.all(lines(Catalog.partitionOf(table)), limits.partitionPageLines())
                    .thenCompose(mended -> catalog.load(table));
        }

        @Override
        public CompletableFuture<RowPage> settle(Storage storage, HashRange range, int limit) {
            return ports.rows().settleAmongMost(storage, range, limit);
        }
    }

    /** One way: it pushes the keys that this site has, and needs no third site. */
    record OneSite(Ports ports, Limits limits, Catalog catalog, String site) implements Reach {
        @Override
        public String suffix() {
            return " to " + site;
        }

        @Override
        public boolean covers(String placement) {
            return ports.changeLog().covers(placement);
        }

        @Override
        public MetadataReads.Pages lines(MetadataPartition partition) {
            return (from, limit) -> ports.metadata().read(partition, from, limit);
        }

        @Override
        public CompletableFuture<TableFacts> facts(String table) {
            return catalog.load(table);
        }

        @Override
        public CompletableFuture<Void> check(Storage storage) {
            return push(storage, List.of(0L));
        }

        @Override
        public CompletableFuture<RowPage> settle(Storage storage, HashRange range, int limit) {
            return ports.rows()
                    .scan(storage, range, limit)
                    .thenCompose(page -> push(
                                    storage,
                                    page.rows().stream()
                                            .map(row -> row.key().hash())
                                            .toList())
                            .thenApply(pushed -> page));
        }

        private CompletableFuture<Void> push(Storage storage, List<Long> hashes) {
            PendingKeys keys = new PendingKeys();
            hashes.forEach(hash -> keys.add(ShardId.of(storage, hash), hash));
            return Async.repeatWhile(
                    () -> keys.size() > 0,
                    () -> ports.changeLog()
                            .push(
                                    storage.placement(),
                                    Optional.of(site),
                                    keys.take(limits.keysPerPush()),
                                    WorkPriority.REPAIR)
                            .thenAccept(failed -> {
                                if (!failed.isEmpty()) {
                                    throw new Unavailable(
                                            failed.values().iterator().next());
                                }
                            }));
        }
    }
}
