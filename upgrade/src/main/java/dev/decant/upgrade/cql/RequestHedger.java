package dev.decant.upgrade.cql;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Picks the node for each call, and asks another if it fails or falls silent. Every call must be safe to repeat.
 *
 * <p>A call goes to the node that owes the fewest answers, so a paused node stops getting calls at once. What it has
 * swallowed is sent again only because it answers <em>nothing</em>: a busy node still answers something, so overload
 * does not double the load.
 *
 * <p>Even a busy node is silent while it collects garbage, and sending its whole queue again each time would keep a ring
 * behind for good. So a silence counts only once it is also long beside what answers are taking anyway.
 */
final class RequestHedger<N, R> {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(5);
    private static final long SHUN_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MAX_ATTEMPTS = 3;

    private static final int USUAL_ANSWERS_OF_SILENCE = 2;
    private static final double USUAL_STEP = 17 / 16.0;
    /** Of a call's timeout, so that there is time left to ask another node. */
    private static final int LONGEST_SILENCE_ONE_IN = 5;

    private final ProtocolLoop loop;
    private final Predicate<Throwable> isAnswer;
    /** A running median of how long an answer takes. */
    private final Map<StatementProfile, Double> usualNanos = new EnumMap<>(StatementProfile.class);

    private final Map<N, Peer> peers = new HashMap<>();
    /** Attempts that may yet be hedged, oldest first. */
    private final Set<Attempt> watched = new LinkedHashSet<>();

    private boolean watching;

    /** @param isAnswer which failures are a healthy node's answer, so that no other is asked */
    RequestHedger(ProtocolLoop loop, Predicate<Throwable> isAnswer) {
        this.loop = loop;
        this.isAnswer = isAnswer;
    }

    CompletableFuture<R> ask(Collection<N> nodes, StatementProfile profile, Function<N, CompletionStage<R>> send) {
        Call call = new Call(nodes, profile, send);
        if (!call.tryAnother()) {
            call.result.completeExceptionally(new Unavailable("the ring has no node in this site"));
        }
        return call.result;
    }

    private void watch(Attempt attempt) {
        watched.add(attempt);
        if (!watching) {
            watching = true;
            loop.after(CHECK_INTERVAL, this::checkForSilence);
        }
    }

    private void checkForSilence() {
        long now = loop.nanos();
        for (Attempt attempt : List.copyOf(watched)) {
            if (attempt.call.result.isDone() || isOverdue(attempt, now)) {
                watched.remove(attempt);
                attempt.call.tryAnother();
            }
        }
        watching = !watched.isEmpty();
        if (watching) {
            loop.after(CHECK_INTERVAL, this::checkForSilence);
        }
    }

    private boolean isOverdue(Attempt attempt, long now) {
        StatementProfile profile = attempt.call.profile;
        long waited = now - attempt.sentAt;
        if (Math.min(waited, now - attempt.peer.answeredAt) > USUAL_ANSWERS_OF_SILENCE * usual(profile)) {
            attempt.peer.shun(now);
            return true;
        }
        return false;
    }

    private double usual(StatementProfile profile) {
        return Math.max(
                usualNanos.getOrDefault(profile, 0.0), (double) profile.patienceNanos / USUAL_ANSWERS_OF_SILENCE);
    }

    private void learn(StatementProfile profile, long tookNanos) {
        double usual = usual(profile);
        double most = (double) profile.timeout.toNanos() / LONGEST_SILENCE_ONE_IN / USUAL_ANSWERS_OF_SILENCE;
        usualNanos.put(profile, Math.min(most, tookNanos > usual ? usual * USUAL_STEP : usual / USUAL_STEP));
    }

    private final class Peer {
        /** Breaks ties differently in each process, so that idle servers do not all pick one node. */
        final int preference = loop.random().nextInt(1024);

        int owed;
        long answeredAt = loop.nanos();
        long shunnedUntil = answeredAt;

        void shun(long now) {
            shunnedUntil = now + SHUN_NANOS;
        }

        void answered(long now) {
            answeredAt = now;
            shunnedUntil = now;
        }

        long cost(long now) {
            return (now - shunnedUntil < 0 ? 1L << 40 : 0) + ((long) owed << 10) + preference;
        }
    }

    private final class Attempt {
        final Call call;
        final N node;
        final Peer peer;
        final long sentAt = loop.nanos();

        Attempt(Call call, N node) {
            this.call = call;
            this.node = node;
            this.peer = requireNonNull(peers.get(node));
        }

        /**
         * A process that wakes from a pause may read an answer before its timer fires. By then the coordinator may have counted
         * a near replica for a far one: see {@link Schema#SPARE_REPAIR_AFTER}.
         */
        private boolean isTooLate() {
            return call.profile == StatementProfile.FAR && loop.nanos() - sentAt > call.profile.timeout.toNanos();
        }

        void ended(R answer, Throwable failure) {
            watched.remove(this);
            peer.owed--;
            call.open--;
            if (failure == null && isTooLate()) {
                call.result.completeExceptionally(new Unavailable("the answer of the other sites came too late"));
                return;
            }
            if (failure == null) {
                peer.answered(loop.nanos());
                // What a paused node says on waking has been answered by others, and tells nothing of the ring.
                if (!call.result.isDone()) {
                    learn(call.profile, loop.nanos() - sentAt);
                }
                call.result.complete(answer);
                return;
            }
            if (isAnswer.test(failure)) {
                peer.answered(loop.nanos());
                call.result.completeExceptionally(failure);
                return;
            }
            peer.shun(loop.nanos());
            // A node that waited in vain for a distant replica now knows to pass it over. No other node does yet.
            boolean wiser = call.profile == StatementProfile.FAR && loop.nanos() - sentAt > call.profile.patienceNanos;
            if (!(wiser ? call.tryOn(node) : call.tryAnother()) && call.open == 0) {
                call.result.completeExceptionally(failure);
            }
        }
    }

    private final class Call {
        final Collection<N> nodes;
        final StatementProfile profile;
        final Function<N, CompletionStage<R>> send;
        final CompletableFuture<R> result = new CompletableFuture<>();
        final List<N> tried = new ArrayList<>(1);
        final long startedAt = loop.nanos();
        int open;

        Call(Collection<N> nodes, StatementProfile profile, Function<N, CompletionStage<R>> send) {
            this.nodes = nodes;
            this.profile = profile;
            this.send = send;
        }

        boolean tryAnother() {
            N node = cheapestUntried(loop.nanos());
            return node != null && tryOn(node);
        }

        boolean tryOn(N node) {
            boolean spent = tried.size() == MAX_ATTEMPTS || loop.nanos() - startedAt > profile.timeout.toNanos() / 2;
            if (spent || result.isDone()) {
                return false;
            }
            Attempt attempt = new Attempt(this, node);
            tried.add(node);
            attempt.peer.owed++;
            open++;
            if (tried.size() < nodes.size()) {
                watch(attempt);
            }
            Async.whenEnded(
                    send.apply(node).toCompletableFuture(),
                    (answer, failure) -> loop.execute(() -> attempt.ended(answer, failure)));
            return true;
        }

        private @Nullable N cheapestUntried(long now) {
            N best = null;
            long least = Long.MAX_VALUE;
            for (N node : nodes) {
                long cost = peers.computeIfAbsent(node, unused -> new Peer()).cost(now);
                if (cost < least && !tried.contains(node)) {
                    best = node;
                    least = cost;
                }
            }
            return best;
        }
    }
}
