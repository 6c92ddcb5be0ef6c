package dev.decant.store.quorum;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets the requests for one shard share a call, since a call costs far more than a key in it. A lone request leaves at once.
 * The others leave together: when the loop's turn ends, or, if two calls are under way already, when one of those ends. So a
 * batch makes few calls, and so does a key that thousands want. Each request leaves after it was made, so nothing is stale.
 *
 * @param <I> what a request adds to a call
 * @param <R> what it gets
 */
final class SharedTrips<I, R> {
    private static final int AT_ONCE = 2;

    /** Calls that are stuck hold up later ones no longer than this. */
    static final Duration LONGEST_WAIT = Duration.ofMillis(2);

    private record Trip<I, R>(List<I> items, List<CompletableFuture<R>> results) {}

    private final ProtocolLoop loop;
    private final int mostItems;
    private final BiFunction<Shard, List<I>, Function<I, CompletableFuture<R>>> call;

    /** Has a shard only while it has requests. */
    private final Map<Shard, Line> lines = new HashMap<>();

    /** @param call begins one call for the items, and tells each one's result */
    SharedTrips(ProtocolLoop loop, int mostItems, BiFunction<Shard, List<I>, Function<I, CompletableFuture<R>>> call) {
        this.loop = loop;
        this.mostItems = mostItems;
        this.call = call;
    }

    CompletableFuture<R> join(Shard shard, I item) {
        return lines.computeIfAbsent(shard, Line::new).join(item);
    }

    private final class Line {
        final Shard shard;
        int underWay;

        @Nullable
        Trip<I, R> next;

        Line(Shard shard) {
            this.shard = shard;
        }

        CompletableFuture<R> join(I item) {
            Trip<I, R> trip = next == null ? new Trip<>(new ArrayList<>(1), new ArrayList<>(1)) : next;
            CompletableFuture<R> result = new CompletableFuture<>();
            next = trip;
            trip.items.add(item);
            trip.results.add(result);
            if (underWay == 0 || trip.items.size() >= mostItems) {
                leave(trip);
            } else if (trip.items.size() == 1 && underWay < AT_ONCE) {
                loop.execute(() -> leave(trip));
            } else if (trip.items.size() == 1) {
                loop.after(LONGEST_WAIT, () -> leave(trip));
            }
            return result;
        }

        @SuppressWarnings("ReferenceEquality") // that very trip
        void leave(Trip<I, R> trip) {
            if (trip != next) {
                return;
            }
            next = null;
            underWay++;
            int[] open = {trip.items.size()};
            Function<I, CompletableFuture<R>> resultOf = begin(trip.items);
            for (int i = 0; i < trip.items.size(); i++) {
                CompletableFuture<R> result = trip.results.get(i);
                Async.whenEnded(resultOf.apply(trip.items.get(i)), (answer, failure) -> {
                    if (--open[0] == 0) {
                        ended();
                    }
                    if (failure == null) {
                        result.complete(answer);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
            }
        }

        Function<I, CompletableFuture<R>> begin(List<I> items) {
            try {
                return call.apply(shard, items);
            } catch (RuntimeException e) {
                return item -> CompletableFuture.failedFuture(e);
            }
        }

        void ended() {
            underWay--;
            if (next != null && underWay < AT_ONCE) {
                leave(next);
            } else if (underWay == 0) {
                lines.remove(shard);
            }
        }
    }
}
