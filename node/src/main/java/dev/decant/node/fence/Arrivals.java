package dev.decant.node.fence;

import dev.decant.protocol.port.Unavailable;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.streaming.StreamReceiver;

/**
 * The rows from other nodes that are on their way into this one's tables. A filter alone makes no fence, since what it has
 * passed may stand still for any time before it is stored. So a node confirms a fence only once all of that is over.
 */
public final class Arrivals {
    private record Arrival(List<InetAddressAndPort> senders, CompletableFuture<Void> end) {}

    private final Predicate<InetAddressAndPort> isRetired;
    private final Set<Arrival> underWay = ConcurrentHashMap.newKeySet();

    Arrivals(Predicate<InetAddressAndPort> isRetired) {
        this.isRetired = isRetired;
    }

    /** @param store gets those whose sender is not retired, and has stored them, or given up, when it returns */
    public <T> void letIn(List<T> items, Function<T, InetAddressAndPort> sender, Consumer<List<T>> store) {
        Arrival arrival = new Arrival(items.stream().map(sender).toList(), new CompletableFuture<>());
        // Before the check. So either the check sees a fence, or the fence sees this.
        underWay.add(arrival);
        try {
            store.accept(items.stream()
                    .filter(item -> !isRetired.test(sender.apply(item)))
                    .toList());
        } finally {
            underWay.remove(arrival);
            arrival.end().complete(null);
        }
    }

    /** Adds a stream's files to their table, or deletes them and fails the stream. */
    void letIn(InetAddressAndPort sender, StreamReceiver files) {
        letIn(List.of(files), any -> sender, passed -> {
            if (passed.isEmpty()) {
                files.abort();
                throw new Unavailable("the site of " + sender + " is retired");
            }
            files.finished();
        });
    }

    /** From then on, nothing is stored that comes from a site which was retired as this was called. */
    CompletableFuture<Void> endOfThoseFromRetiredSites() {
        return CompletableFuture.allOf(underWay.stream()
                .filter(arrival -> arrival.senders().stream().anyMatch(isRetired))
                .map(Arrival::end)
                .toArray(CompletableFuture<?>[]::new));
    }
}
