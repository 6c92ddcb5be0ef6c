package dev.decant.store.transfer;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.Unavailable.Reason;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.format.Holder;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.PatientCalls;
import dev.decant.store.transfer.TransferCalls.Receivers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets one node's pieces to their receivers. It waits for all of them while they keep up, or {@linkplain Throughput get on}
 * behind a queue, since one that misses a piece has to copy it from a neighbour. But a paused node must not hold up a move.
 */
final class Deliveries {

    /** For each core of its budget, a node sends this much in a second. That takes about the whole core at each end. */
    private static final double BYTES_PER_CORE = 400e6;

    /** A node may get on with others' pieces, and never come to this one. */
    private static final int MOST_GRACES = 12;

    private static final int PIECES_REMEMBERED = 4;

    private final ProtocolLoop loop;
    private final Duration grace;
    private final StoreLimits limits;
    private final Function<Holder, CompletableFuture<Boolean>> isGettingOn;

    /** For each priority, so that work which is held does not stand before work which is not. */
    private final Map<Optional<WorkPriority>, ConcurrencyLimiter> room = new HashMap<>();

    /** By node, the pieces that are still on their way and that nobody waits for any more. */
    private final Map<String, Integer> overdue = new HashMap<>();

    /** The nodes that have taken no piece since one was overdue. They get no grace. */
    private final Set<String> silent = new HashSet<>();

    /** By node, about how long it has lately taken to store a piece. */
    private final Map<String, Long> nanosOfAPiece = new HashMap<>();

    private final Map<String, FarWindow> windows = new HashMap<>();
    private OptionalLong sentUntil = OptionalLong.empty();

    Deliveries(ProtocolLoop loop, StoreLimits limits, Function<Holder, CompletableFuture<Boolean>> isGettingOn) {
        this.isGettingOn = isGettingOn;
        this.loop = loop;
        this.limits = limits;
        this.grace = limits.callTimeout();
    }

    <T> CompletableFuture<T> withRoom(Optional<WorkPriority> pace, Supplier<CompletableFuture<T>> piece) {
        return room.computeIfAbsent(pace, first -> new ConcurrencyLimiter(limits::piecesAtOnce))
                .pass(piece);
    }

    long nanosOfAPieceAt(Holder receiver) {
        return nanosOfAPiece.getOrDefault(receiver.node().name(), 0L);
    }

    void hasTaken(Holder receiver, long nanos) {
        nanosOfAPiece.merge(receiver.node().name(), nanos, (usual, last) -> usual + (last - usual) / PIECES_REMEMBERED);
    }

    FarWindow windowTo(Holder far, PatientCalls calls) {
        return windows.computeIfAbsent(far.node().name(), first -> new FarWindow(loop, calls, limits));
    }

    /** How long a part has to wait. Sockets are served by the loops, so a piece in one burst would take a small machine from its clients. */
    Duration bookPart(int bytes, double cores) {
        long now = loop.nanos();
        long wait = Math.max(0, sentUntil.orElse(now) - now);
        sentUntil = OptionalLong.of(now + wait + (long) (1e9 * bytes / (BYTES_PER_CORE * cores)));
        return Duration.ofNanos(wait);
    }

    CompletableFuture<Void> deliver(Receivers to, Function<Holder, CompletableFuture<?>> send) {
        if (to.holders().size() < to.needed()) {
            return CompletableFuture.failedFuture(new Unavailable("the target's group to get its replicas"));
        }
        silent.addAll(to.silent());
        // Receivers may take turns, and then none should wait behind a silent one.
        List<Holder> prompt = to.holders().stream()
                .filter(it -> !overdue.containsKey(it.node().name()))
                .sorted(Comparator.comparing(it -> silent.contains(it.node().name())))
                .toList();
        Delivery delivery = new Delivery(prompt.size() >= to.needed() ? prompt : to.holders(), to.needed());
        List.copyOf(delivery.awaited)
                .forEach(holder -> Async.whenEnded(
                        Async.call(() -> send.apply(holder).thenApply(taken -> true)),
                        (taken, failure) -> delivery.heard(holder, failure)));
        return delivery.done;
    }

    private final class Delivery {
        final CompletableFuture<Void> done = new CompletableFuture<>();
        final long began = loop.nanos();
        final List<Holder> awaited;
        int lacking;

        Delivery(List<Holder> holders, int needed) {
            this.awaited = new ArrayList<>(holders);
            this.lacking = needed;
        }

        void heard(Holder holder, @Nullable Throwable failure) {
            if (failure == null) {
                silent.remove(holder.node().name());
            }
            if (!awaited.remove(holder)) {
                overdue.computeIfPresent(holder.node().name(), (node, count) -> count == 1 ? null : count - 1);
            } else if (failure == null && --lacking == 0 && !awaited.isEmpty()) {
                Duration took = Duration.ofNanos(loop.nanos() - began);
                boolean areSilent = awaited.stream()
                        .allMatch(it -> silent.contains(it.node().name()));
                if (areSilent) {
                    loop.after(took, this::goOn);
                } else {
                    awaitHeadway(grace.plus(took.multipliedBy(2)), MOST_GRACES);
                }
            } else if (failure != null && (lacking > awaited.size() || Reason.of(failure) == Reason.NEARLY_FULL)) {
                done.completeExceptionally(failure);
            } else if (awaited.isEmpty()) {
                done.complete(null);
            }
        }

        /** The question is asked so early that a paused node's silence adds no wait. */
        void awaitHeadway(Duration patience, int gracesLeft) {
            loop.after(patience.minus(limits.probeEvery()), () -> {
                if (!awaited.isEmpty()) {
                    Async.detach(Async.map(List.copyOf(awaited), isGettingOn)
                            .thenAcceptBoth(Async.sleep(loop, limits.probeEvery()), (answers, slept) -> {
                                if (answers.contains(true) && gracesLeft > 1) {
                                    awaitHeadway(grace, gracesLeft - 1);
                                } else {
                                    goOn();
                                }
                            }));
                }
            });
        }

        void goOn() {
            awaited.forEach(holder -> overdue.merge(holder.node().name(), 1, Integer::sum));
            awaited.forEach(holder -> silent.add(holder.node().name()));
            awaited.clear();
            done.complete(null);
        }
    }
}
