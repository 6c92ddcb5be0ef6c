package dev.decant.store.transfer;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One shard's part of a collecting move's baseline. Each site's is good by itself, and so are all together.
 *
 * @param terms of the replicas that had the old markers by then. One that catches up later logs them beyond the vector, and would keep them
 */
public record TakenBaseline(
        @Tag(1) Shard shard,
        @Tag(2) LogVector vector,
        @Tag(3) List<Long> terms) {
    public static final int LINES_AT_ONCE = 128;

    /** A fill that has lost them only keeps its markers. */
    private static final Duration KEEP = Duration.ofDays(90);

    /** @param target the id of the storage that the move makes */
    public static MetadataPartition partitionOf(String target) {
        return MetadataPartition.inGroup("baselines", target).keptFor(KEEP);
    }

    /** Those of all sites together. */
    public static CompletableFuture<Map<Shard, TakenBaseline>> read(MetadataStore metadata, String target) {
        return MetadataReads.all(metadata::read, partitionOf(target), LINES_AT_ONCE)
                .thenApply(rows -> rows.stream()
                        .map(it -> Tagged.decode(TakenBaseline.class, it.value()))
                        .collect(Collectors.toMap(TakenBaseline::shard, it -> it, TakenBaseline::and)));
    }

    private TakenBaseline and(TakenBaseline other) {
        return new TakenBaseline(
                shard,
                vector.raise(other.vector),
                Stream.concat(terms.stream(), other.terms.stream()).distinct().toList());
    }
}
