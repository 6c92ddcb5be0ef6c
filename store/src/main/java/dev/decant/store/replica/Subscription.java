package dev.decant.store.replica;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.PeerCalls.Pulled;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows one neighbour, or any one replica of another site, through as many streams as it takes. */
final class Subscription {
    /** What a subscription needs of the one who decides whom to follow. */
    interface Owner {
        /** Whether documents from that site are likely to come by another replica's stream. */
        boolean isBare(String site);

        /** See {@link PeerCalls.Pull}. */
        boolean isLazy();

        /** Whether a stream from that site may be slow for the sake of fewer batches. */
        boolean maySpace(String site);

        void heard(Answer<Pulled> answer);

        /** A subscription has begun or ceased to flow, or its sender hears other sites than before. */
        void changed();
    }

    private static final int LEAST_PAGES = 3;
    private static final int PROBES_WAITED_OUT = 10;
    private static final int MOST_LOOKS_FOR_ROOM = 10;
    /** Batches that may wait, without their rows, for a comparison to end. */
    private static final int MOST_UNADOPTED = 1 << 14;

    private static final Duration BETWEEN_SPELLS = Duration.ofMinutes(10);

    private final Core core;
    private final Links links;
    private final Follower follower;
    private final Owner owner;
    private final String site;
    private final Supplier<List<Holder>> sources;
    private final BacklogPace pace;
    private final BatchAllowance prompt;
    private final BatchAllowance unspaced;
    private @Nullable Flow flow;
    private Optional<List<String>> senderHears = Optional.empty();
    private boolean flows = true;
    private boolean isStopped;
    private int turn;
    private int failures;
    private long roundTripNanos;

    /** What pages took when a probe last had the stream begin anew, and when a probe last overtook such pages. */
    private long overtakenNanos;

    private long overtakenAt;

    /** Congestion before then belongs to the same spell as the last. */
    private long spellEndsAt;

    Subscription(Core core, Links links, Follower follower, Owner owner, String site, Supplier<List<Holder>> sources) {
        this.core = core;
        this.links = links;
        this.follower = follower;
        this.owner = owner;
        this.site = site;
        this.sources = sources;
        this.prompt = new BatchAllowance(core.limits().farBatchEvery(), core.nanos());
        this.unspaced = new BatchAllowance(core.limits().spacedBatchEvery(), core.nanos());
        this.turn = core.self().seat();
        this.spellEndsAt = core.nanos();
        this.pace = core.traffic().paceOf(site);
    }

    /** True until it has failed or fallen silent, and again once a batch comes. */
    boolean flows() {
        return flows;
    }

    /** A sender is given the benefit of the doubt until its first batch. */
    boolean senderHears(String other) {
        return flows && senderHears.map(it -> it.contains(other)).orElse(true);
    }

    void start() {
        if (isStopped) {
            return;
        }
        List<Holder> all = sources.get();
        if (all.isEmpty() || (core.isFar(site) && !core.roster().hears(site))) {
            retry();
        } else {
            Flow next = new Flow(all.get(Math.floorMod(turn, all.size())));
            flow = next;
            next.grantCredit();
            next.watch();
        }
    }

    void stop() {
        isStopped = true;
        flow = null;
    }

    /** The sender goes by the latest pull, so one more ends its spacing at once. */
    void stopSpacing() {
        if (flow != null && flow.isSpaced && spacing().isZero()) {
            flow.grantCredit(pages() + 1);
        }
    }

    private void retry() {
        core.after(core.restAfter(failures++), this::start);
        setFlows(false);
    }

    /** A new stream would bring the same rows. But one must be tried now and then: a purge may have taken them, and its seal makes room. */
    private void awaitRoom(int looks) {
        core.after(core.limits().probeEvery(), () -> {
            if (looks <= 1 || core.reserve().hasRoom()) {
                start();
            } else {
                awaitRoom(looks - 1);
            }
        });
        setFlows(false);
    }

    private void setFlows(boolean now) {
        if (flows != now) {
            flows = now;
            owner.changed();
        }
    }

    /** Every step of a move waits for the shared catalog's rows to cross. Nothing waits for the streams of a site's own. */
    private Duration leastGather() {
        StoreLimits limits = core.limits();
        if (core.isFar(site)) {
            return core.state().group() == Group.CATALOG ? limits.catalogBatchEvery() : limits.farBatchEvery();
        }
        return core.isSitesOwnCatalog() ? limits.streamSilence() : limits.nearBatchEvery();
    }

    private Duration gather() {
        Duration amidMoves = core.limits().farBatchEvery().dividedBy(2);
        return prompt.isSpent(core.nanos()) && amidMoves.compareTo(leastGather()) > 0 ? amidMoves : leastGather();
    }

    /** A few writes cross as soon as they can. Only a lasting flow is worth slowing. */
    private Duration spacing() {
        return unspaced.isSpent(core.nanos()) && owner.maySpace(site)
                ? core.limits().spacedBatchEvery()
                : Duration.ZERO;
    }

    /** Enough credit for the sender never to wait, if the bound allows. */
    private int pages() {
        long cycle = roundTripNanos + core.limits().nearBatchEvery().toNanos();
        long wanted = LEAST_PAGES
                + (core.isFar(site) ? cycle / Math.max(1, leastGather().toNanos()) : 0);
        return (int) Math.min(core.limits().streamPages(), wanted);
    }

    /** Over a long round trip the sender spreads its credit, or it would spend it all at once and then be mute. */
    private Duration spread(Duration least) {
        return core.isFar(site)
                ? Duration.ofNanos(Math.max(least.toNanos(), roundTripNanos / Math.max(1, pages() - 1)))
                : least;
    }

    /** One stream: a cursor in one run of one sender. */
    private final class Flow {
        final long id = core.loop().random().nextLong();
        final Holder source;
        final Map<Long, Answer<Pulled>> early = new HashMap<>();
        CompletableFuture<Void> adopted = Async.done();
        CompletableFuture<Void> compared = Async.done();
        CompletableFuture<Void> probed = Async.done();
        long expected;
        int credit;
        long heardAt = core.nanos();
        long usefulAt;
        boolean isUseless;
        boolean isSpaced;
        Duration silence = core.limits().streamSilence();
        /** Pulls without an answer. While there is none, it is not the sender who is slow. */
        int unanswered;

        /** Batches that have been taken and not yet adopted, and when one last was. */
        int applying;

        long appliedAt;
        long doubted = -1;

        Flow(Holder source) {
            this.source = source;
        }

        boolean isOver() {
            return !equals(flow) || !core.isOpen();
        }

        void grantCredit() {
            grantCredit(pages());
        }

        void grantCredit(int pages) {
            while (!isOver() && credit < pages) {
                credit++;
                long sentAt = core.nanos();
                if (unanswered++ == 0) {
                    heardAt = sentAt;
                }
                silence = spread(core.limits().streamSilence());
                boolean isBare = owner.isBare(site);
                int mostEntries = isBare ? pace.mostBareEntries() : pace.mostEntries();
                Duration spacing = spacing();
                isSpaced = !spacing.isZero();
                PeerCalls.Pull pull = new PeerCalls.Pull(
                        id,
                        core.state().vector(),
                        spread(gather()),
                        silence,
                        isBare,
                        owner.isLazy(),
                        mostEntries,
                        spacing.toNanos());
                Async.detach(
                        pull(pull).thenAccept(answer -> arrived(answer, sentAt)).exceptionally(this::fail));
            }
        }

        CompletableFuture<Answer<Pulled>> pull(PeerCalls.Pull pull) {
            return core.isFar(site)
                    ? links.patiently(
                            source,
                            PeerCalls.PULL,
                            pull,
                            late -> isOver() && late.number() == expected && doubted == expected)
                    : core.peers()
                            .call(
                                    source,
                                    PeerCalls.PULL,
                                    pull,
                                    silence.multipliedBy(LEAST_PAGES)
                                            .plus(core.limits().callTimeout()));
        }

        void arrived(Answer<Pulled> answer, long sentAt) {
            unanswered--;
            if (isOver()) {
                return;
            }
            long trip = Math.max(0, core.nanos() - sentAt - answer.body().held().toNanos());
            // Full pages queue behind each other. If that counted as lag, it would earn more credit, and so a longer
            // queue.
            boolean isBacklog =
                    answer.body().number() > 0 && answer.body().batch().cutAt().isPresent();
            pace.arrived(isBacklog && core.isFar(site));
            long tripBefore = roundTripNanos;

            boolean hasQueued = (isBacklog && doubted != expected) || links.isCongested(source);
            roundTripNanos = hasQueued ? Math.min(roundTripNanos, trip) : trip;
            if (answer.body().number() < expected || early.put(answer.body().number(), answer) != null) {
                throw new Unavailable(source + " has forgotten the stream");
            }
            if (isLagging() && isLong(roundTripNanos) && !isLong(tripBefore)) {
                // A cut that has healed looks like a lag, whose credit would bring dozens of pages at once.
                probed = Async.bestEffort(probe());
            }
            for (Answer<Pulled> next = early.remove(expected);
                    next != null && !isOver();
                    next = early.remove(expected)) {
                expected++;
                take(next);
            }
        }

        void take(Answer<Pulled> answer) {
            heardAt = core.nanos();
            if (core.isFar(site)
                    && answer.body().batch().changes().stream()
                            .anyMatch(it -> !it.rows().isEmpty())) {
                prompt.count(heardAt);
            }
            if (!answer.body().batch().vector().isEmpty()) {
                unspaced.count(heardAt);
            }
            if (applying++ == 0) {
                appliedAt = heardAt;
            }
            Duration grace = core.limits().fetchAfter().plus(core.isFar(site) ? gather() : Duration.ZERO);
            Follower.Applying batch = follower.apply(answer, answer.body().batch(), adopted, grace, () -> !isOver());
            adopted = batch.adopted();
            if (applying > 1 && Group.hasLines(core.state().group())) {
                // The catalog's batches may wait long for a sync, and must not use up the stream's credit.
                core.queue().hurry();
            }
            compared = answer.body().batch().trimmed().isEmpty() ? compared : adopted;
            // A sender that hears none of its neighbours may lack what they acknowledge, however well it streams.
            if (!core.isFar(site)
                    || answer.body().number() == 0
                    || answer.body().standing().hears().contains(site)) {
                usefulAt = heardAt;
            }
            isUseless = heardAt - usefulAt > silence.toNanos();
            Async.detach(adopted.thenRun(this::applied).exceptionally(this::fail));
            // A stream that stood still during a comparison would find the log trimmed again, and need the next.
            Async.detach((compared.isDone() || applying > MOST_UNADOPTED ? adopted : batch.stored())
                    .thenCompose(done -> probed)
                    .thenCompose(done -> pace.credit())
                    .thenRun(() -> {
                        credit--;
                        grantCredit();
                    }));
            owner.heard(answer);
            Optional<List<String>> before = senderHears;
            senderHears = Optional.of(answer.body().standing().hears());
            if (!before.equals(senderHears)) {
                owner.changed();
            }
        }

        void applied() {
            if (isOver()) {
                return;
            }
            applying--;
            appliedAt = core.nanos();
            failures = 0;
            setFlows(true);
            if (isUseless && !sources.get().equals(List.of(source))) {
                turn++;
                start();
            }
        }

        boolean isLong(long tripNanos) {
            return tripNanos > PROBES_WAITED_OUT * core.limits().probeEvery().toNanos();
        }

        boolean isLagging() {
            return core.isFar(site)
                    && roundTripNanos > 2 * core.limits().probeEvery().toNanos();
        }

        CompletableFuture<Void> probe() {
            return core.peers()
                    .call(source, PeerCalls.PING, Call.NOTHING, core.limits().probeEvery())
                    .thenRun(this::probeWasQuick);
        }

        void watch() {
            if (isOver()) {
                return;
            }
            long slack = core.limits().probeEvery().toNanos();
            long usual = core.limits().streamSilence().toNanos() + slack;
            long left = silence.toNanos() + slack - (core.nanos() - heardAt);
            boolean isOverdue = left <= 0 && unanswered > 0;
            boolean isStuck = applying > 0 && core.nanos() - appliedAt > usual + 2 * roundTripNanos;
            if ((isOverdue || isStuck) && links.isCongested(source)) {
                bearCongestion();
            } else if (isOverdue && doubted != expected) {
                doubt();
            } else if (isStuck) {
                // This replica's disk may have stalled, which must not keep other sites' writes from its neighbours.
                setFlows(false);
            }
            if (isLagging()) {
                // If the lag has ended, the batches that are still on their slow way must not hold up the later ones.
                Async.detach(probe());
            }
            core.within(Duration.ofNanos(left <= 0 ? usual : Math.min(left, usual)), this::watch);
        }

        /**
         * Each sender has its own log, so another, or a neighbour that stepped in, would have the same rows cross again. But only this
         * one's own link may be thin. So once in a spell the next is asked for a page, and takes over if that comes at once.
         */
        void bearCongestion() {
            List<Holder> all = sources.get();
            if (core.nanos() - spellEndsAt >= 0 && all.size() > 1) {
                Holder next = all.get((all.indexOf(source) + 1) % all.size());
                PeerCalls.Position has = new PeerCalls.Position(core.state().vector());
                Async.detach(core.peers()
                        .call(next, PeerCalls.CATCH_UP, has, core.limits().probeEvery())
                        .thenRun(() -> beginAnew(next)));
            }
            spellEndsAt = core.nanos() + BETWEEN_SPELLS.toNanos();
        }

        /**
         * Pages that are only slow look like a lag that has ended. To begin anew would have an overloaded sender read them all
         * again, and more credit would only lengthen its queue. So a few seconds are waited out, and so is any time
         * that beginning anew has just failed to shorten.
         */
        void probeWasQuick() {
            long slack = core.limits().probeEvery().toNanos();
            if (isOver()) {
                return;
            }
            boolean isAsBefore = roundTripNanos < 2 * overtakenNanos && core.nanos() - overtakenAt < 4 * overtakenNanos;
            overtakenAt = isLong(roundTripNanos) ? core.nanos() : overtakenAt;
            if (isLong(roundTripNanos) && !isAsBefore) {
                overtakenNanos = roundTripNanos;
                beginAnew(source);
            } else {
                roundTripNanos = Math.min(roundTripNanos, 2 * slack);
            }
        }

        void beginAnew(Holder with) {
            if (!isOver()) {
                core.record(
                        Event.STREAM_BEGUN_ANEW,
                        "a probe has overtaken the stream from " + source.node().name());
                turn = Math.max(0, sources.get().indexOf(with));
                roundTripNanos = 0;
                start();
            }
        }

        void doubt() {
            long awaited = expected;
            doubted = awaited;

            setFlows(false);
            links.ifOvertaken(source, () -> !isOver() && expected == awaited, this::beginAnew);
        }

        @Nullable
        Void fail(Throwable failure) {
            core.reportIfBug(failure);
            if (!isOver()) {
                flow = null;
                turn++;
                if (Unavailable.Reason.of(failure) == Unavailable.Reason.FULL) {
                    awaitRoom(Math.min(++failures, MOST_LOOKS_FOR_ROOM));
                } else {
                    retry();
                }
            }
            return null;
        }
    }
}
