package dev.decant.operations.feeds;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * What one call asks of a feed.
 *
 * @param reader who asks. No one of them gets all of a server's turns
 * @param scope see {@link Feed#scopeFor}
 * @param patience how long to wait for a first change
 * @param work runs a step that gathers a page once there is room for it, or fails
 * @param room counts an answer of so many bytes until it is sent, or says that it does not fit
 */
public record FeedQuery(
        String reader,
        String scope,
        int segment,
        int segments,
        int limit,
        Duration patience,
        Work work,
        LongPredicate room) {
    public interface Work {
        CompletableFuture<Void> inRoom(Supplier<CompletableFuture<Void>> step);
    }

    public FeedQuery(String reader, String scope, int segment, int segments, int limit, Duration patience) {
        this(reader, scope, segment, segments, limit, patience, Supplier::get, bytes -> true);
    }

    /** A segment is a share of the groups. Positions are kept by group, so consumers may change their number at any time. */
    List<Long> shareOf(List<Long> groups) {
        return groups.subList(
                (int) ((long) groups.size() * segment / segments), (int) (groups.size() * (segment + 1L) / segments));
    }
}
