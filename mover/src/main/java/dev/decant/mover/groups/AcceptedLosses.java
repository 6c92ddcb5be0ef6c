package dev.decant.mover.groups;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.format.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * An operator's word that a lost shard may be filled from a copy which lacks later writes. It names the terms of the replicas that
 * lack the shard. One that loses it again takes a new term, so the word covers no later loss.
 */
record AcceptedLosses(Replicas replicas, Settings settings) {
    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("accepted-losses");
    private static final MetadataPartition TABLES = MetadataPartition.everywhere("reopened-tables");

    /** Whether a fill from that copy could take back a write that some site has acknowledged. */
    boolean isNeededFor(TableIncarnation incarnation, Storage copy) {
        return !settings.sites().stream().allMatch(site -> incarnation.isCurrentIn(site, copy));
    }

    /** For every site, as only one may have the older copy. */
    CompletableFuture<Void> accept(String table, Shard lost) {
        return replicas.store()
                .metadata()
                .write(TABLES, List.of(new MetadataRow(table, 1, new byte[0])))
                .thenCompose(noted -> Async.map(settings.sites(), site -> keysIn(site, lost)))
                .thenCompose(keys -> replicas.store()
                        .metadata()
                        .write(
                                PARTITION,
                                keys.stream()
                                        .flatMap(List::stream)
                                        .distinct()
                                        .map(key -> new MetadataRow(key, 1, new byte[0]))
                                        .toList()));
    }

    /** Those that have ever had a shard given up. */
    CompletableFuture<List<String>> tables() {
        return MetadataReads.all(
                        replicas.store().metadata()::read,
                        TABLES,
                        settings.limits().partitionPageLines())
                .thenApply(rows -> rows.stream().map(MetadataRow::key).toList());
    }

    CompletableFuture<Boolean> isAccepted(Shard lost) {
        return keysIn(settings.site(), lost)
                .thenCompose(keys -> Async.map(
                        keys,
                        key -> MetadataReads.line(
                                (from, limit) -> replicas.store().metadata().read(PARTITION, from, limit), key)))
                .thenCombine(
                        replicas.group(lost.group()),
                        (words, group) ->
                                words.stream().filter(Optional::isPresent).count() >= group.quorum());
    }

    /** Whatever the replicas' terms are now. */
    CompletableFuture<List<Shard>> givenUpIn(Storage storage) {
        List<String> keys = new ArrayList<>();
        return MetadataReads.walk(
                        (from, limit) -> replicas.store().metadata().read(PARTITION, from, limit),
                        storage.id(),
                        settings.limits().partitionPageLines(),
                        page -> {
                            page.forEach(it -> keys.add(it.key()));
                            return CompletableFuture.completedFuture(
                                    page.stream().allMatch(it -> it.key().startsWith(storage.id())));
                        })
                .thenApply(walked -> Shard.allOf(storage).stream()
                        .filter(shard -> keys.stream().anyMatch(it -> it.startsWith(prefixOf(shard))))
                        .toList());
    }

    private static String prefixOf(Shard shard) {
        return shard.storage() + " " + shard.range().from() + " ";
    }

    private CompletableFuture<List<String>> keysIn(String site, Shard shard) {
        return replicas.answering(site, shard)
                .thenApply(answers -> answers.stream()
                        .map(it -> prefixOf(shard) + it.voice().term().tie())
                        .toList());
    }
}
