package dev.decant.store.quorum;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable.Reason;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** What a {@link Poll} does about refusals: it asks successors, waits for a replica to get a shard, and in the end gives up. */
final class Retries {
    private static final int MOST_REPEATS = 3;
    private static final Duration FIRST_REST = Duration.ofMillis(25);

    private final Poll<?> poll;
    private final ProtocolLoop loop;
    private final StoreLimits limits;
    private final boolean isRepeatable;
    private int repeats;
    private long firstAnswerAt;
    private long firstUnfilledAt;

    /** One bit for each seat that has lacked the shard. */
    private int unfilledSeats;

    /** Those of them that are asked to answer all the same. No two of these are a quorum. */
    private int secondingSeats;

    private int resting;
    private boolean hasLookedAgain;
    private boolean isLooking;

    /** @param isRepeatable whether a replica may get the request twice */
    Retries(Poll<?> poll, boolean isRepeatable) {
        this.poll = poll;
        this.loop = poll.shared.loop();
        this.limits = poll.shared.limits();
        this.isRepeatable = isRepeatable;
        this.repeats = isRepeatable ? 0 : MOST_REPEATS;
    }

    boolean isSeconding(Holder holder) {
        return (secondingSeats & (1 << holder.seat())) != 0;
    }

    void noteFirstAnswer() {
        firstAnswerAt = loop.nanos();
    }

    /** @param failure null if the holder has answered, but does not vote */
    void afterRefusal(Holder holder, @Nullable Throwable failure) {
        if (isRepeatable && failure != null && Reason.of(failure) == Reason.NOT_FILLED) {
            awaitFill(holder);
        }
        if (isRepeatable && failure == null && !holder.admitted()) {
            awaitSuccessor(holder);
        }
        if (poll.reasons.size() == 1) {
            // Another may have been replaced and switched off, and then its call only times out.
            poll.shared
                    .troubled()
                    .watch(
                            poll,
                            () -> Async.detach(
                                    poll.shared.groups().fresh(poll.group).thenAccept(this::askThoseNewIn)));
        }
    }

    /** Every holder has answered or refused, and there is no quorum. */
    void afterLastAnswer() {
        if (resting > 0) {
            return;
        }
        if (!hasLookedAgain) {
            askSuccessors();
        } else if (!isLooking && isWorthRepeating()) {
            repeat();
        } else if (!isLooking) {
            poll.fail();
        }
    }

    /** Two of the replicas may have moved since this process last heard of the group. */
    private void askSuccessors() {
        hasLookedAgain = true;
        isLooking = true;
        Async.detach(poll.shared.groups().fresh(poll.group).thenAccept(now -> {
            isLooking = false;
            askThoseNewIn(now);
        }));
    }

    private void askThoseNewIn(Group now) {
        if (!poll.quorum.isDone()) {
            now.candidatesIn(poll.site).stream()
                    .filter(it ->
                            poll.holders.stream().noneMatch(known -> known.id().equals(it.id())))
                    .forEach(poll.holders::add);
            poll.askRest();
        }
    }

    /** While a successor joins, or copies a shard that was filled meanwhile, its group has no replica to spare for a moment. */
    private boolean isWorthRepeating() {
        return repeats < MOST_REPEATS
                && !poll.answers.isEmpty()
                && !poll.reasons.isEmpty()
                && loop.nanos() - firstAnswerAt < limits.probeEvery().toNanos()
                && hasSuccessor();
    }

    /** The replicas may know of one before this process does. */
    private boolean hasSuccessor() {
        return poll.holders.stream().anyMatch(it -> it.id().rank() > 0)
                || poll.answers.stream()
                        .flatMap(it -> it.voice().terms().stream())
                        .anyMatch(it -> it.rank() > 0);
    }

    private void repeat() {
        isLooking = true;
        loop.after(FIRST_REST.multipliedBy(1L << (2 * repeats++)), () -> {
            isLooking = false;
            hasLookedAgain = false;
            poll.holders.addAll(poll.unanswered().stream().distinct().toList());
            poll.askRest();
        });
    }

    /** A poll is repeated only once all have answered. If one has fallen silent, a successor votes long before that times out. */
    private void awaitSuccessor(Holder holder) {
        if (Collections.frequency(poll.holders, holder) <= MOST_REPEATS) {
            loop.after(limits.retryAfter(), () -> askAgain(holder));
        }
    }

    /**
     * A move goes on once two replicas have a shard. If one of those dies, the third copies it from the other. It need not have done so
     * to second that one: it has all that it ever acknowledged, and the copy would only bring what the other's answer has.
     */
    private void awaitFill(Holder holder) {
        firstUnfilledAt = unfilledSeats == 0 ? loop.nanos() : firstUnfilledAt;
        unfilledSeats |= 1 << holder.seat();
        Duration waited = Duration.ofNanos(loop.nanos() - firstUnfilledAt);
        if (waited.compareTo(limits.callTimeout()) < 0 && mayAnyHaveTheShard()) {
            resting++;
            loop.after(FIRST_REST.plus(waited.dividedBy(2)), () -> {
                resting--;
                // Not at the first repeat: a small shard is copied by then, and no row need be written back.
                secondingSeats |= waited.isZero() || poll.answers.isEmpty() ? 0 : 1 << holder.seat();
                askAgain(holder);
            });
        }
    }

    private boolean mayAnyHaveTheShard() {
        return !poll.answers.isEmpty()
                || (Integer.bitCount(unfilledSeats) == 1 && poll.reasons.size() < poll.holders.size());
    }

    private void askAgain(Holder holder) {
        if (!poll.quorum.isDone()) {
            poll.holders.add(holder);
            poll.askRest();
        }
    }
}
