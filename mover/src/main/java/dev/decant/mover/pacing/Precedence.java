package dev.decant.mover.pacing;

import dev.decant.mover.membership.MoverMembership;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Knows the highest priority among the moves that are copying in this site. Lower ones are <em>outranked</em>: they get what that move
 * leaves of the nodes' budgets, and of the operator's rate. A move that gets nowhere, as when its destination is down, outranks none.
 */
public final class Precedence {
    /** Also that of filling a shard again, as its clients may be waiting. */
    public static final int HIGHEST = 9;

    private static final Duration STANDS_STILL_AFTER = Duration.ofSeconds(8);

    /** What the {@link Pacer} needs to know of the move that a chunk is for. */
    public interface Rank {
        /** For work that waits for no rate, or whose priority is not known. */
        Rank NONE = new Rank() {};

        default int priority() {
            return 0;
        }

        default boolean isOutranked() {
            return false;
        }

        default boolean outranks() {
            return false;
        }

        default void noteProgress() {}
    }

    private final class Copying implements Rank {
        private final int priority;
        private long progressedAt = loop.nanos();
        private boolean hasMetLower;

        Copying(int priority) {
            this.priority = priority;
        }

        @Override
        public int priority() {
            return priority;
        }

        @Override
        public boolean isOutranked() {
            return isHigher(ownHighest(), priority) || isHigher(membership.othersHighest(), priority);
        }

        /** For good, as those that it holds up get nowhere, and their movers then stop telling of them. */
        @Override
        public boolean outranks() {
            hasMetLower = hasMetLower
                    || own.stream().anyMatch(it -> it.priority < priority)
                    || membership.othersHighest().filter(it -> it < priority).isPresent();
            return hasMetLower;
        }

        @Override
        public void noteProgress() {
            progressedAt = loop.nanos();
        }
    }

    private final ProtocolLoop loop;
    private final MoverMembership membership;
    private final List<Copying> own = new ArrayList<>();

    public Precedence(ProtocolLoop loop, MoverMembership membership) {
        this.loop = loop;
        this.membership = membership;
        membership.tellHighest(this::ownHighest);
    }

    /** Counts a move of that priority as copying until the work has ended. */
    public <T> CompletableFuture<T> during(int priority, Function<Rank, CompletableFuture<T>> work) {
        Copying move = new Copying(priority);
        own.add(move);
        return Async.call(() -> work.apply(move)).whenComplete((done, failure) -> own.remove(move));
    }

    /** Whether all that this mover copies is outranked by what another one does. */
    boolean isMoverOutranked() {
        return !own.isEmpty() && own.stream().allMatch(it -> isHigher(membership.othersHighest(), it.priority));
    }

    private Optional<Integer> ownHighest() {
        long now = loop.nanos();
        return own.stream()
                .filter(it -> now - it.progressedAt < STANDS_STILL_AFTER.toNanos())
                .map(Copying::priority)
                .max(Integer::compare);
    }

    private static boolean isHigher(Optional<Integer> highest, int priority) {
        return highest.filter(it -> it > priority).isPresent();
    }
}
