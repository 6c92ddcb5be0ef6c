package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.format.Holder;
import dev.decant.store.format.ReplicaId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Calls to other replicas, over links whose round trip may be a millisecond or ten minutes.
 *
 * <p>No timeout suits both. So a call to another site waits very long, and is given up sooner only once a probe that was sent
 * well after it has been answered. Every second probe waits twice as long as the first, every fourth four times, and so on.
 * Few are then outstanding, and a link that works again is found within a few of its round trips.
 *
 * <p>On a thin link every probe overtakes the pages. So nothing is given up while its node's answers fill their connection.
 */
final class Links {
    private static final int MOST_DOUBLINGS = 11;

    private record Waiter(Holder silent, long since, BooleanSupplier isWanted, Consumer<Holder> onOvertaken) {}

    private final Core core;
    private final Map<String, Prober> bySite = new TreeMap<>();
    private final Map<ReplicaId, Prober> byNeighbour = new TreeMap<>();

    Links(Core core) {
        this.core = core;
    }

    <Q extends Record, A extends Record> CompletableFuture<Answer<A>> call(Holder to, Call<Q, A> call, Q request) {
        if (!core.isOpen()) {
            return CompletableFuture.failedFuture(GuardedDisk.closed());
        }
        if (!core.isFar(to.site())) {
            return core.peers().call(to, call, request, core.limits().callTimeout());
        }
        CompletableFuture<Answer<A>> answer = new CompletableFuture<>();
        Futures.relay(patiently(to, call, request, body -> answer.isDone()), answer);
        core.after(
                core.limits().streamSilence(),
                () -> ifOvertaken(
                        to,
                        () -> !answer.isDone(),
                        other -> answer.completeExceptionally(
                                new Unavailable("node " + to.node().name() + " does not answer"))));
        return answer;
    }

    /** The same, if the answer must come from the run that gave an earlier one: another may have forgotten what that had. */
    <Q extends Record, A extends Record> CompletableFuture<A> callAgain(Answer<?> earlier, Call<Q, A> call, Q request) {
        return call(earlier.from(), call, request).thenApply(answer -> {
            requireSameRun(earlier, answer);
            return answer.body();
        });
    }

    static void requireSameRun(Answer<?> earlier, Answer<?> later) {
        if (later.voice().run() != earlier.voice().run() && Safeguard.FETCH_FROM_SAME_RUN.holds()) {
            throw new Unavailable(earlier.from() + " has started anew");
        }
    }

    /** A call with the longest timeout. An answer that comes after it was given up shows that the link needs more slack. */
    <Q extends Record, A extends Record> CompletableFuture<Answer<A>> patiently(
            Holder to, Call<Q, A> call, Q request, Predicate<A> isGivenUp) {
        return core.peers()
                .call(to, call, request, core.limits().longestRoundTrip())
                .thenApply(answer -> {
                    prober(to).answered(isGivenUp.test(answer.body()));
                    return answer;
                });
    }

    /**
     * Probes a silent neighbour, or all replicas of a silent one's site, while what is overdue is still wanted. It tells who
     * answered, if that remains so a little longer.
     */
    void ifOvertaken(Holder silent, BooleanSupplier isWanted, Consumer<Holder> onOvertaken) {
        if (isWanted.getAsBoolean()) {
            Prober prober = prober(silent);
            prober.waiters.add(new Waiter(silent, core.nanos(), isWanted, onOvertaken));
            if (!prober.isProbing) {
                prober.probe();
            }
        }
    }

    boolean isCongested(Holder from) {
        return core.isFar(from.site()) && core.peers().isCongested(from, PeerCalls.PULL);
    }

    private Prober prober(Holder to) {
        return core.isFar(to.site())
                ? bySite.computeIfAbsent(
                        to.site(),
                        site -> new Prober(() -> core.roster().group().candidatesIn(site)))
                : byNeighbour.computeIfAbsent(to.id(), id -> new Prober(() -> List.of(to)));
    }

    private final class Prober {
        final Supplier<List<Holder>> targets;
        final List<Waiter> waiters = new ArrayList<>();
        boolean isProbing;
        long probes;
        /** A busy sender takes longer for a page than for a probe. Without more slack each page would be given up in turn. */
        int doublings;

        boolean hasGivenUp;
        long doubledAt;

        Prober(Supplier<List<Holder>> targets) {
            this.targets = targets;
        }

        Duration slack() {
            return core.limits().probeEvery().multipliedBy(1L << doublings);
        }

        void answered(boolean wasGivenUp) {
            if (wasGivenUp && hasGivenUp) {
                hasGivenUp = false;
                doublings = Math.min(MOST_DOUBLINGS, doublings + 1);
                doubledAt = core.nanos();
            } else if (!wasGivenUp && doublings > 0 && core.nanos() - doubledAt > 8 * slack().toNanos()) {
                doublings--;
                doubledAt = core.nanos();
            }
        }

        void probe() {
            waiters.removeIf(it -> !it.isWanted.getAsBoolean());
            isProbing = !waiters.isEmpty();
            if (!isProbing) {
                return;
            }
            long sentAt = core.nanos();
            Duration timeout = Collections.min(List.of(
                    core.limits().probeEvery().multipliedBy(2 * Long.lowestOneBit(++probes)),
                    core.limits().longestRoundTrip()));
            for (Holder holder : targets.get()) {
                Async.detach(core.peers()
                        .call(holder, PeerCalls.PING, Call.NOTHING, timeout)
                        .thenRun(() -> heard(holder, sentAt)));
            }
            core.after(core.limits().probeEvery(), this::probe);
        }

        void heard(Holder holder, long sentAt) {
            List<Waiter> overtaken =
                    waiters.stream().filter(it -> it.since - sentAt <= 0).toList();
            if (waiters.removeIf(it -> it.since - sentAt <= 0)) {
                core.after(slack(), () -> overtaken.forEach(it -> giveUp(it, holder)));
            }
        }

        void giveUp(Waiter waiter, Holder overtaker) {
            if (isCongested(waiter.silent)) {
                ifOvertaken(waiter.silent, waiter.isWanted, waiter.onOvertaken);
            } else if (waiter.isWanted.getAsBoolean()) {
                hasGivenUp = true;
                waiter.onOvertaken.accept(overtaker);
            }
        }
    }
}
