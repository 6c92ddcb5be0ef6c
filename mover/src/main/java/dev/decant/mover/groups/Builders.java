package dev.decant.mover.groups;

import dev.decant.protocol.support.Async;
import dev.decant.store.format.Holder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the large chunks that a mover has each node build. Building is the dearest part of a move, and a node does it only with what
 * receiving leaves of its budget. So a slow node's chunks stay with it longer, and it is given fewer.
 */
final class Builders {
    private final Map<String, Integer> chunks = new HashMap<>();

    /** Less is better. Between equals, a builder that is also a receiver sends its files only twice. */
    int burdenOf(Holder builder, List<Holder> receivers) {
        boolean isReceiver = receivers.stream().anyMatch(it -> it.node().equals(builder.node()));
        return 2 * chunks.getOrDefault(builder.node().name(), 0) + (isReceiver ? 0 : 1);
    }

    <T> CompletableFuture<T> counted(Holder builder, CompletableFuture<T> chunk) {
        String node = builder.node().name();
        chunks.merge(node, 1, Integer::sum);
        Async.whenEnded(
                chunk,
                (done, failure) -> chunks.computeIfPresent(node, (name, count) -> count == 1 ? null : count - 1));
        return chunk;
    }
}
