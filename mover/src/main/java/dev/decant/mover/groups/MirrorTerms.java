package dev.decant.mover.groups;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import dev.decant.store.format.Shard;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The terms that a live mirror's replicas had before a carry. A replica that may have forgotten anything takes a new term, and
 * clients have written to the mirror ever since. So while a quorum still has those terms, the mirror lacks nothing that this site
 * has acknowledged or read, and a promotion can free clients from a source that has died. A lost record only makes it wait.
 */
record MirrorTerms(Ports ports, Replicas replicas, Order order, List<Storage> sources) {
    private static final Duration KEEP = Duration.ofDays(30);

    /** Runs the carry, and then records the terms from before it. */
    CompletableFuture<Void> around(Supplier<CompletableFuture<Void>> carry) {
        Set<Long> ties = new TreeSet<>();
        return Copies.forEachShard(
                        order.target().orElseThrow(),
                        shard -> replicas.answering(replicas.site(), shard)
                                .thenAccept(answers -> answers.stream()
                                        .filter(it ->
                                                it.voice().voting() && it.body().isFilled())
                                        .forEach(
                                                it -> ties.add(it.voice().term().tie()))))
                .thenCompose(asked -> carry.get())
                .thenCompose(carried -> ports.metadata()
                        .write(
                                partition(),
                                List.of(new MetadataRow(key(), 1 + ties.size(), encode(List.copyOf(ties))))));
    }

    CompletableFuture<Boolean> areKept() {
        return MetadataReads.line(ports, partition(), key())
                .thenApply(row -> row.<Set<Long>>map(it ->
                                new HashSet<>(RecordCodec.read(it.value(), in -> in.list(RecordCodec.In::number))))
                        .orElseGet(HashSet::new))
                .thenCompose(ties -> Async.map(
                                Shard.allOf(order.target().orElseThrow()),
                                shard -> replicas.marks().ofFilled(replicas.site(), shard))
                        .thenApply(quorums -> !Safeguard.MIRROR_KEPT_ITS_TERMS.holds()
                                || quorums.stream()
                                        .flatMap(List::stream)
                                        .allMatch(it ->
                                                ties.contains(it.voice().term().tie()))));
    }

    private static byte[] encode(List<Long> ties) {
        return RecordCodec.out().list(ties, RecordCodec.Out::number).seal();
    }

    /** A promotion that surfaces later adds a source, of which the record says nothing. */
    private String key() {
        return sources.stream().map(Storage::id).sorted().collect(Collectors.joining(" "));
    }

    private MetadataPartition partition() {
        return MetadataPartition.ofSite("terms#" + order.moveId()).keptFor(KEEP);
    }
}
