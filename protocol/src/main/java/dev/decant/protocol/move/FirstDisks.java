package dev.decant.protocol.move;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The disks that this site's replicas of a storage had before any write rested on it alone. While most replicas of each
 * shard still have those, the site's quorum has every write that it acknowledged. Losing the record only costs a gathering.
 */
public record FirstDisks(Ports ports, String table) {
    /** A paused node must not hold up a creation. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** @param isInTime asked once the nodes have answered, since this mover may have been paused, and they have lost writes */
    CompletableFuture<Void> note(Storage storage, Supplier<CompletableFuture<Boolean>> isInTime) {
        if (!ports.changeLog().covers(storage.placement())) {
            return Async.done();
        }
        Set<Long> ids = new HashSet<>();
        CompletableFuture<Void> asked = Async.bestEffort(ports.changeLog()
                .replicas(storage)
                .thenCompose(replicas -> Async.map(
                        List.copyOf(replicas.keySet()),
                        node -> Async.bestEffort(idOf(storage, node).thenAccept(ids::add)))));
        return CompletableFuture.anyOf(asked, Async.sleep(ports.loop(), PATIENCE))
                .thenApply(ended -> new MetadataRow(
                        storage.id(),
                        1 + ids.size(),
                        encode(ids.stream().sorted().toList())))
                .thenCompose(row -> isInTime.get()
                        .thenCombine(
                                rowsToWrite(storage, row),
                                (inTime, rows) -> inTime ? ports.metadata().write(partition(), rows) : Async.done())
                        .thenCompose(written -> written));
    }

    /** A later try may name more nodes, but also disks that are newer than the first loads. So the first is kept apart too. */
    private CompletableFuture<List<MetadataRow>> rowsToWrite(Storage storage, MetadataRow row) {
        return MetadataReads.line(ports, partition(), storage.id())
                .thenApply(earlier -> earlier.isPresent()
                        ? List.of(row)
                        : List.of(row, new MetadataRow(firstTryOf(storage), row.stamp(), row.value())));
    }

    /** A node that does not answer counts as one that has lost its disk, and so do all of a ring that cannot say. */
    public CompletableFuture<Boolean> areKept(Storage storage) {
        if (!ports.changeLog().covers(storage.placement())) {
            return CompletableFuture.completedFuture(false);
        }
        return ports.changeLog()
                .replicas(storage)
                .thenCompose(replicas -> keptBy(storage, replicas.keySet()).thenApply(kept -> {
                    int[] majority = new int[storage.shards()];
                    replicas.forEach(
                            (node, shards) -> shards.forEach(shard -> majority[shard] += kept.contains(node) ? 1 : -1));
                    return Arrays.stream(majority).allMatch(lead -> lead > 0);
                }));
    }

    /** Those of the nodes that answer, and still have their first disks. */
    CompletableFuture<Set<String>> keptBy(Storage storage, Set<String> nodes) {
        return keptBy(storage, nodes, storage.id());
    }

    /** The same, of the disks that they had before any row was loaded into the mirror. */
    CompletableFuture<Set<String>> keptSinceFillBy(Storage mirror, Set<String> nodes) {
        return keptBy(mirror, nodes, firstTryOf(mirror));
    }

    private static String firstTryOf(Storage storage) {
        return storage.id() + " before the fill";
    }

    private CompletableFuture<Set<String>> keptBy(Storage storage, Set<String> nodes, String key) {
        Set<String> kept = new HashSet<>();
        return MetadataReads.line(ports, partition(), key)
                .thenApply(row -> row.map(FirstDisks::decode).orElse(List.of()))
                .thenCompose(first -> Async.map(
                        first.isEmpty() ? List.<String>of() : List.copyOf(nodes),
                        node -> Async.bestEffort(idOf(storage, node).thenAccept(id -> {
                            if (first.contains(id)) {
                                kept.add(node);
                            }
                        }))))
                .thenApply(asked -> kept);
    }

    CompletableFuture<Void> forget(Storage storage) {
        return ports.metadata().erase(partition(), storage.id(), firstTryOf(storage), Integer.MAX_VALUE);
    }

    private CompletableFuture<Long> idOf(Storage storage, String node) {
        return ports.changeLog().diskId(storage.placement(), node);
    }

    private static byte[] encode(List<Long> ids) {
        return RecordCodec.out().list(ids, RecordCodec.Out::number).seal();
    }

    private static List<Long> decode(MetadataRow row) {
        return RecordCodec.read(row.value(), in -> in.list(RecordCodec.In::number));
    }

    private MetadataPartition partition() {
        return MetadataPartition.ofSite("disks#" + table);
    }
}
