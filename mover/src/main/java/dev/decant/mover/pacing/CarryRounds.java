package dev.decant.mover.pacing;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.Async;
import dev.decant.store.transfer.TransferCalls.Outcome;
import dev.decant.store.transfer.TransferCalls.Pace;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Paces the rounds in which one step carries what clients have written to a source. A long round leaves much to the next step, and
 * says little of what the target has now, so another follows it.
 *
 * <p>If clients write faster than the pace, each round would be longer than the last. So a round has an <em>allowance</em> of time,
 * after which it is overdue, and neither the greatest rate nor the nodes' budgets hold it back. Each allowance is at most half of
 * the one before. A table that is written at less than half of its pace never reaches one. Journal 4140.
 */
public final class CarryRounds {
    private static final int MOST_ROUNDS = 8;

    /** A round under a greatest rate rests for as long again, so the first then takes half the time in which its backlog grew. */
    private static final int PARTS_OF_THE_BACKLOG = 4;

    private final ProtocolLoop loop;
    private final Pacer pacer;
    private final Precedence.Rank rank;
    private final long shortNanos;
    private int rounds;
    private long allowance;
    private long lastTook = Long.MAX_VALUE;

    // Of the round at hand, which carries from all sources side by side. A hold does not count as time.
    private long took;
    private long reckonedAt;
    private int running;
    private boolean hasCarried;

    /** @param backlog for about how long clients have written to the source alone, or since the last round */
    public CarryRounds(ProtocolLoop loop, Pacer pacer, Precedence.Rank rank, Duration shortRound, Duration backlog) {
        this.loop = loop;
        this.pacer = pacer;
        this.rank = rank;
        this.shortNanos = shortRound.toNanos();
        this.allowance = Math.max(2 * shortNanos, TimeUnit.NANOSECONDS.convert(backlog) / PARTS_OF_THE_BACKLOG);
    }

    /** Says whether another round is worth it, and begins that one's count. */
    public boolean beginNext() {
        if (rounds++ == 0) {
            return true;
        }
        // If even an overdue round gains nothing, further ones would only leave more to the next step.
        boolean goesOn = hasCarried && took > shortNanos && rounds <= MOST_ROUNDS && !(isOverdue() && took >= lastTook);
        allowance = Math.min(allowance, took) / 2;
        lastTook = took;
        took = 0;
        hasCarried = false;
        return goesOn;
    }

    /**
     * Runs one source's part of the round at hand.
     *
     * @param carry is given the pace, which it must ask for again and again
     */
    public CompletableFuture<Outcome> run(
            Set<Long> groups, Function<Supplier<Pace>, CompletableFuture<Outcome>> carry) {
        Outcome[] outcome = {Outcome.DONE};
        return pacer.run(Pacer.Lane.SMALL, rank, groups, 0, priority -> {
                    reckon(1);
                    return Async.call(() -> carry.apply(this::pace))
                            .whenComplete((carried, failure) -> reckon(-1))
                            .thenApply(carried -> {
                                outcome[0] = carried;
                                hasCarried |= carried.rows() > 0;
                                return new Chunk(0, carried.rows(), countedOf(carried.bytes()));
                            });
                })
                .thenApply(done -> outcome[0]);
    }

    /** What holds the rounds back, in words for an operator. */
    public Optional<String> obstacle() {
        return running > 0 && !pacer.isHeld() && pace().bytesPerSecond() != 0
                ? Optional.of("the latest writes to be copied, at an operator's greatest rate")
                : pacer.obstacle();
    }

    private Pace pace() {
        reckon(0);
        WorkPriority priority = pacer.priorityFor(0);
        long rate = pacer.mostBytesAtOnce();
        return isOverdue()
                ? new Pace(priority.onceOverdue(), 0)
                : new Pace(Optional.of(priority), rate == Pacer.UNLIMITED ? 0 : rate);
    }

    /** What went beyond the rate is not paid for afterwards, or the rest before the next round would grow in the round's place. */
    private long countedOf(long bytes) {
        return isOverdue() ? (long) Math.min((double) bytes, allowance / 1e9 * pacer.mostBytesAtOnce()) : bytes;
    }

    private boolean isOverdue() {
        return took > allowance;
    }

    private void reckon(int started) {
        took += running > 0 && !pacer.isHeld() ? loop.nanos() - reckonedAt : 0;
        reckonedAt = loop.nanos();
        running += started;
    }
}
