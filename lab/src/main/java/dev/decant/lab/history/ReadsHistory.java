package dev.decant.lab.history;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of one table with ordered keys have sent and got back. Each site has a feed that is older than every write, and
 * each key has one writer. Times are those of {@link System#nanoTime}. Any thread may add to it.
 */
public record ReadsHistory(Queue<Wrote> writes, Queue<Awaited> reads, Queue<Listed> listings, Queue<Fed> feeds) {
    /** @param json null for a deletion */
    public record State(
            String key, String version, @Nullable String json) {}

    /** @param state its version is empty if the write was not answered */
    public record Wrote(String site, long ended, State state) {}

    /** @param found null for a 404 */
    public record Awaited(
            String site,
            String key,
            String atLeast,
            @Nullable State found) {}

    /** All pages of one listing. */
    public record Listed(String site, long began, String prefix, boolean descending, List<State> found) {}

    /** One answer of a site's feed. They are added in the order in which they came. */
    public record Fed(String site, long began, List<State> changes, boolean caughtUp) {}

    public ReadsHistory() {
        this(
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>());
    }
}
