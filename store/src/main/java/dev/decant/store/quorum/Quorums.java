package dev.decant.store.quorum;

import dev.decant.protocol.level.ClusterLevel;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.Unavailable.Reason;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.call.Peers;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Asks the replicas of a group that one site uses, until some of their answers make a quorum. Those answers are the result. */
public final class Quorums {
    private static final int MOST_REPEATS = 3;
    private static final int MOST_POSTPONEMENTS = 10;
    private static final Duration FIRST_REST = Duration.ofMillis(25);

    /** Pairs with fewer unsure replicas come first, and then those without the clock that is furthest behind. */
    private static final Comparator<List<? extends Answer<?>>> LEAST_DOUBTFUL =
            Comparator.<List<? extends Answer<?>>>comparingLong(pair ->
                            pair.stream().filter(it -> it.voice().unsure()).count())
                    .thenComparingLong(pair -> -Math.min(
                            pair.get(0).voice().clockMicros(),
                            pair.get(1).voice().clockMicros()));

    private interface Asker<A> {
        CompletableFuture<Answer<A>> ask(Holder holder, int turn, boolean evenIfUnfilled);
    }

    private final ProtocolLoop loop;
    private final Peers peers;
    private final ClusterLevel level;
    private final PatientCalls patient;
    private final GroupViews groups;
    private final StoreLimits limits;
    private final SlowNodes slow;
    private final MissedTime time;

    /** Watches the polls in which a holder has failed. */
    private final SlowNodes troubled;

    private final SilentNodes silent;

    private final HedgeAllowance pastOne = new HedgeAllowance();

    /** Apart, as every read of another site's replicas is slow at both. */
    private final HedgeAllowance pastBoth = new HedgeAllowance();

    /** The nodes that have answered nothing since a hedge past them was put off. */
    private final Map<String, Long> unheardSince = new HashMap<>();

    public Quorums(ProtocolLoop loop, Peers peers, GroupViews groups, StoreLimits limits, ClusterLevel level) {
        this.level = level;
        this.loop = loop;
        this.peers = peers;
        this.patient = new PatientCalls(loop, peers, limits);
        this.groups = groups;
        this.limits = limits;
        this.time = new MissedTime(loop::nanos);
        this.slow = new SlowNodes(loop, limits.hedgeAfter());
        this.troubled = new SlowNodes(loop, limits.retryAfter());
        this.silent = new SilentNodes(loop::nanos, limits.retryAfter());
    }

    /** From now on a replica on this host is the first to be asked, so that its documents cross no network. */
    public void runsOn(String host) {
        slow.prefer(host);
    }

    /** See {@link MissedTime}. It counts a quorum's answers before the caller gets them. */
    public long missedNanos() {
        return time.missedNanos();
    }

    public ClusterLevel level() {
        return level;
    }

    public Peers peers() {
        return peers;
    }

    public PatientCalls patient() {
        return patient;
    }

    public GroupViews groups() {
        return groups;
    }

    /** Asks all at once. The call to the third goes on after the first two have answered. */
    public <Q extends Record, A extends Record> CompletableFuture<List<Answer<A>>> askAll(
            long group, String site, Call<Q, A> call, Q request) {
        return askAll(
                group,
                site,
                isRepeatable(call),
                (holder, turn, evenIfUnfilled) ->
                        patient.call(holder, call, worded(request, evenIfUnfilled), limits.callTimeout()));
    }

    /** The same, for a caller that chooses its timeout, or fails the answers that will not do. */
    public <A> CompletableFuture<List<Answer<A>>> askAll(
            long group, String site, Function<Holder, CompletableFuture<Answer<A>>> ask) {
        return askAll(group, site, false, (holder, turn, evenIfUnfilled) -> ask.apply(holder));
    }

    /** Asks the others of that one's site. If they make no quorum, the failure also says why it was left out. */
    <Q extends Record, A extends Record> CompletableFuture<List<Answer<A>>> askAllBut(
            Holder leftOut, Throwable why, Call<Q, A> call, Q request) {
        return askAll(
                leftOut.id().group(),
                leftOut.site(),
                holder -> holder.id().equals(leftOut.id())
                        ? CompletableFuture.failedFuture(why)
                        : peers.call(holder, call, request, limits.callTimeout()));
    }

    /** Rows merge, so it is all one how often a replica gets them. */
    private static boolean isRepeatable(Call<?, ?> call) {
        return call.code() == ReplicaCalls.READ.code()
                || call.code() == ReplicaCalls.SCAN.code()
                || call.code() == ReplicaCalls.WRITE.code();
    }

    @SuppressWarnings("unchecked") // each such request names its own type
    private static <Q> Q worded(Q request, boolean evenIfUnfilled) {
        return evenIfUnfilled ? ((ReplicaCalls.OfRows<Q>) request).forUnfilled() : request;
    }

    private static boolean isAmong(int seats, Holder holder) {
        return (seats & (1 << holder.seat())) != 0;
    }

    private <A> CompletableFuture<List<Answer<A>>> askAll(long group, String site, boolean isRepeatable, Asker<A> ask) {
        return atHost(group, site, (view, host) -> {
            Poll<A> poll = new Poll<>(view, host, view.candidatesIn(host), isRepeatable, ask);
            poll.askRest();
            return poll.quorum;
        });
    }

    /**
     * Asks just a quorum of this site, and the rest only if one of those fails or is slow.
     *
     * @param affinity chooses the first, so that one key is mostly read from one replica's cache
     * @param brief what the second is asked, which need only confirm the first
     */
    public <Q extends Record, A extends Record> CompletableFuture<List<Answer<A>>> askFew(
            long group, long affinity, Call<Q, A> call, Q request, Q brief) {
        return atHost(group, peers.site(), (view, host) -> {
            List<Holder> order = slow.fastestFirst(view.candidatesIn(host), affinity);
            Poll<A> poll = new Poll<>(
                    view,
                    host,
                    order,
                    isRepeatable(call),
                    (holder, turn, evenIfUnfilled) -> peers.call(
                            holder, call, worded(turn == 1 ? brief : request, evenIfUnfilled), limits.callTimeout()));
            poll.askUpTo(view.quorum());
            if (order.size() > view.quorum()) {
                pastOne.countRead();
                pastBoth.countRead();
                slow.watch(poll.quorum, poll::hedge);
            }
            return poll.quorum;
        });
    }

    private <T> CompletableFuture<T> atHost(
            long group, String site, BiFunction<Group, String, CompletableFuture<T>> ask) {
        return groups.group(group)
                .thenCompose(view -> view.isIn(site)
                        ? ask.apply(view, site)
                        : groups.hostOf(view, site).thenCompose(host -> ask.apply(view, host)));
    }

    /** All that an open call keeps of its poll. A paused node's calls stay for seconds, and must not keep the rows of finished requests. */
    private final class Ear<A> {
        final long group;

        @Nullable
        Poll<A> poll;

        Ear(long group, Poll<A> poll) {
            this.group = group;
            this.poll = poll;
        }

        void listen(Holder holder, CompletableFuture<Answer<A>> call) {
            Async.whenEnded(call, (answer, failure) -> {
                if (failure == null) {
                    unheardSince.remove(holder.node().name());
                    silent.heard(holder);
                }
                if (failure == null ? !answer.voice().voting() : Async.cause(failure) instanceof Unavailable) {
                    slow.passOver(holder);
                    groups.doubt(group);
                }
                if (poll != null) {
                    poll.heard(holder, answer, failure);
                }
            });
        }
    }

    private final class Poll<A> {
        final Ear<A> ear;
        final CompletableFuture<List<Answer<A>>> quorum = new CompletableFuture<>();
        final Group group;
        final String site;
        final List<Holder> holders;
        final Asker<A> ask;
        final List<Answer<A>> answers = new ArrayList<>(Group.FULL_SEATS);
        final List<String> reasons = new ArrayList<>();
        final boolean isRepeatable;
        final long askedAt = time.micros();
        int asked;
        int repeats;
        int postponements;
        long firstAnswerAt;
        long firstUnfilledAt;
        /** One bit for each seat that has lacked the shard. */
        int unfilledSeats;

        /** Those of them that are asked to answer all the same. No two of these are a quorum. */
        int secondingSeats;

        /** The best quorum so far, if one of its two may be on a resumed machine. It counts only if the third brings no better. */
        List<Answer<A>> doubtful = List.of();

        int resting;
        boolean hasMetFullDisk;
        boolean hasLookedAgain;
        boolean isLooking;

        Poll(Group group, String site, List<Holder> holders, boolean isRepeatable, Asker<A> ask) {
            this.repeats = isRepeatable ? 0 : MOST_REPEATS;
            this.isRepeatable = isRepeatable;
            this.group = group;
            this.site = site;
            this.holders = holders;
            this.ask = ask;
            this.ear = new Ear<>(group.id(), this);
            Async.whenEnded(quorum, (answered, failure) -> ear.poll = null);
        }

        void askUpTo(int count) {
            while (asked < Math.min(count, holders.size())) {
                int turn = asked++;
                Holder holder = holders.get(turn);
                boolean evenIfUnfilled = isAmong(secondingSeats, holder);
                ear.listen(holder, Async.call(() -> ask.ask(holder, turn, evenIfUnfilled)));
            }
            if (!quorum.isDone() && !doubtful.isEmpty() && answers.size() + reasons.size() == holders.size()) {
                doWithoutTheRest();
            } else if (!quorum.isDone() && resting == 0 && answers.size() + reasons.size() == holders.size()) {
                if (!hasLookedAgain) {
                    askSuccessors();
                } else if (!isLooking && isWorthRepeating()) {
                    repeat();
                } else if (!isLooking) {
                    fail();
                }
            }
        }

        /** Two of the replicas may have moved since this process last heard of the group. */
        void askSuccessors() {
            hasLookedAgain = true;
            isLooking = true;
            Async.detach(groups.fresh(group).thenAccept(now -> {
                isLooking = false;
                askThoseNewIn(now);
            }));
        }

        void askThoseNewIn(Group now) {
            if (!quorum.isDone()) {
                now.candidatesIn(site).stream()
                        .filter(it ->
                                holders.stream().noneMatch(known -> known.id().equals(it.id())))
                        .forEach(holders::add);
                askRest();
            }
        }

        /** While a successor joins, or copies a shard that was filled meanwhile, its group has no replica to spare for a moment. */
        boolean isWorthRepeating() {
            return repeats < MOST_REPEATS
                    && !answers.isEmpty()
                    && !reasons.isEmpty()
                    && loop.nanos() - firstAnswerAt < limits.probeEvery().toNanos()
                    && hasSuccessor();
        }

        /** The replicas may know of one before this process does. */
        boolean hasSuccessor() {
            return holders.stream().anyMatch(it -> it.id().rank() > 0)
                    || answers.stream()
                            .flatMap(it -> it.voice().terms().stream())
                            .anyMatch(it -> it.rank() > 0);
        }

        void repeat() {
            isLooking = true;
            loop.after(FIRST_REST.multipliedBy(1L << (2 * repeats++)), () -> {
                isLooking = false;
                hasLookedAgain = false;
                holders.addAll(holders.stream()
                        .distinct()
                        .filter(holder ->
                                answers.stream().noneMatch(it -> it.from().equals(holder)))
                        .toList());
                askRest();
            });
        }

        /** A poll is repeated only once all have answered. If one has fallen silent, a successor votes long before that times out. */
        void awaitSuccessor(Holder holder) {
            if (!quorum.isDone() && Collections.frequency(holders, holder) <= MOST_REPEATS) {
                loop.after(limits.retryAfter(), () -> {
                    if (!quorum.isDone()) {
                        holders.add(holder);
                        askRest();
                    }
                });
            }
        }

        /**
         * A move goes on once two replicas have a shard. If one of those dies, the third copies it from the other. It need not have done so
         * to second that one: it has all that it ever acknowledged, and the copy would only bring what the other's answer has.
         */
        void awaitFill(Holder holder) {
            firstUnfilledAt = unfilledSeats == 0 ? loop.nanos() : firstUnfilledAt;
            unfilledSeats |= 1 << holder.seat();
            Duration waited = Duration.ofNanos(loop.nanos() - firstUnfilledAt);
            if (waited.compareTo(limits.callTimeout()) < 0 && mayAnyHaveTheShard()) {
                resting++;
                loop.after(FIRST_REST.plus(waited.dividedBy(2)), () -> {
                    resting--;
                    // Not at the first repeat: a small shard is copied by then, and no row need be written back.
                    secondingSeats |= waited.isZero() || answers.isEmpty() ? 0 : 1 << holder.seat();
                    if (!quorum.isDone()) {
                        holders.add(holder);
                        askRest();
                    }
                });
            }
        }

        boolean mayAnyHaveTheShard() {
            return !answers.isEmpty() || (Integer.bitCount(unfilledSeats) == 1 && reasons.size() < holders.size());
        }

        void fail() {

            String why = holders.isEmpty()
                    ? "it has no replicas yet"
                    : reasons.isEmpty()
                            ? "a replica has started anew"
                            : String.join("; ", new LinkedHashSet<>(reasons));
            String ring =
                    holders.isEmpty() ? "" : " of ring " + holders.get(0).node().ring();
            quorum.completeExceptionally(new Unavailable(
                    hasMetFullDisk ? Reason.FULL : Reason.OTHER,
                    "a quorum" + ring + " in " + site + " (" + why + ")",
                    null));
        }

        void askRest() {
            askUpTo(holders.size());
        }

        void hedge() {
            // If none has answered, it is likelier this process that was held up.
            for (Holder holder : holders.subList(0, answers.isEmpty() ? 0 : asked)) {
                if (answers.stream().noneMatch(it -> it.from().equals(holder))) {
                    slow.passOver(holder);
                }
            }
            if ((answers.isEmpty() ? pastBoth : pastOne).take()) {
                askRest();
            } else {
                postponeHedge();
            }
        }

        /** A node that is only busy is waited for, but not one that has fallen silent. */
        void postponeHedge() {
            List<String> nodes = holders.subList(0, asked).stream()
                    .filter(holder -> answers.stream().noneMatch(it -> it.from().equals(holder)))
                    .map(holder -> holder.node().name())
                    .toList();
            long now = loop.nanos();
            nodes.forEach(node -> unheardSince.putIfAbsent(node, now));
            troubled.watch(quorum, () -> {
                if (++postponements == MOST_POSTPONEMENTS
                        || nodes.stream().anyMatch(node -> unheardSince.getOrDefault(node, now + 1) - now <= 0)) {
                    askRest();
                } else {
                    postponeHedge();
                }
            });
        }

        void heard(Holder holder, Answer<A> answer, @Nullable Throwable failure) {
            if (failure != null && !(Async.cause(failure) instanceof Unavailable)) {
                quorum.completeExceptionally(Async.cause(failure));
                return;
            }
            if (failure != null || !answer.voice().voting()) {
                reasons.add(
                        failure == null
                                ? holder + " does not vote"
                                : String.valueOf(Async.cause(failure).getMessage()));
                hasMetFullDisk |= failure != null && Reason.of(failure) == Reason.FULL;
                if (isRepeatable && !quorum.isDone() && failure != null && Reason.of(failure) == Reason.NOT_FILLED) {
                    awaitFill(holder);
                }
                if (isRepeatable && failure == null && !holder.admitted()) {
                    awaitSuccessor(holder);
                }
                if (reasons.size() == 1 && !quorum.isDone()) {

                    // Another may have been replaced and switched off, and then its call only times out.
                    troubled.watch(
                            quorum, () -> Async.detach(groups.fresh(group).thenAccept(this::askThoseNewIn)));
                }
            } else if (!quorum.isDone()) {
                firstAnswerAt = answers.isEmpty() ? loop.nanos() : firstAnswerAt;
                answers.add(answer);
                count(answer);
            }
            if (!quorum.isDone() && (!reasons.isEmpty() || answers.size() == asked)) {
                askRest();
            }
        }

        void count(Answer<A> answer) {
            boolean wasDoubtful = !doubtful.isEmpty();
            if (group.quorum() == 1) {
                complete(List.of(answer));
            }
            for (Answer<A> earlier : answers) {
                boolean hasFill = !isAmong(secondingSeats, earlier.from()) || !isAmong(secondingSeats, answer.from());
                if (hasFill && earlier.voice().agreesWith(answer.voice())) {
                    List<Answer<A>> pair = List.of(earlier, answer);
                    if (!earlier.voice().seemsResumedBeside(answer.voice())
                            && !answer.voice().seemsResumedBeside(earlier.voice())) {
                        // The next reads then begin with these two.
                        for (Answer<A> passed : doubtful) {
                            if (!passed.from().equals(earlier.from())) {
                                slow.passOver(passed.from());
                            }
                        }
                        complete(pair);
                        return;
                    }
                    doubtful = doubtful.isEmpty() || LEAST_DOUBTFUL.compare(pair, doubtful) < 0 ? pair : doubtful;
                }
            }
            if (!wasDoubtful && !doubtful.isEmpty()) {
                awaitTheRest();
            }
        }

        void awaitTheRest() {
            List<Holder> rest = unanswered();
            if (!rest.stream().allMatch(silent::has)) {
                troubled.watch(quorum, this::doWithoutTheRest);
                askRest();
                return;
            }
            complete(doubtful);
            if (rest.stream().anyMatch(silent::isDue)) {
                rest.forEach(silent::add);
                askRest();
            }
        }

        /** A site must serve while one replica is away, and cannot tell that from a silent one that alone has a write. */
        void doWithoutTheRest() {
            unanswered().forEach(silent::add);
            complete(doubtful);
        }

        List<Holder> unanswered() {
            return holders.stream()
                    .filter(holder -> answers.stream().noneMatch(it -> it.from().equals(holder)))
                    .toList();
        }

        void complete(List<Answer<A>> enough) {
            Answer<A> one = enough.get(0);
            Answer<A> other = enough.get(enough.size() - 1);
            time.heard(
                    askedAt,
                    one.from().node().name(),
                    one.voice().clockMicros(),
                    other.from().node().name(),
                    other.voice().clockMicros());
            quorum.complete(enough);
        }
    }
}
