package dev.decant.operations.tables;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.row.Storage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A move as one site sees it.
 *
 * @param isFromKnown false if {@code from} is only the word of an order that has crossed a promotion, which operators are not shown
 * @param step how far it came; PURGED only once every site has confirmed that
 * @param undoable whether its old copy is still there to go back to, or to expire
 * @param cancellable whether a cancel or rollback with an idempotency key would be taken
 * @param timeline when each site confirmed each step, by its own clock
 * @param sites those that it waits for, which are all but the retired
 * @param cancelledBecause of a move that a mover has cancelled unasked, and of that cancel
 */
public record MoveStatus(
        String table,
        Order order,
        Storage from,
        boolean isFromKnown,
        Step step,
        boolean superseded,
        boolean paused,
        boolean released,
        boolean undoable,
        boolean cancellable,
        Optional<String> waitingFor,
        Progress progress,
        Optional<Duration> forecast,
        List<Fact.Confirmed> timeline,
        List<String> sites,
        Erasure erasure,
        Optional<String> cancelledBecause) {
    /** How far a move has come with erasing the keys of the markers that it collects. */
    public enum Erasure {
        /** It does not collect, was undone, or had to keep a marker. */
        NEVER,
        PENDING,
        /** No node's files have those keys any more. */
        DONE
    }

    public static final String SUPERSEDED = "superseded";

    /**
     * The rows and bytes are logical ones: they count once, however many sites copy them.
     *
     * @param fraction of all the work before the promotion
     */
    public record Progress(long rows, long bytes, double fraction) {}

    /** This move, waiting for what the other one does. */
    public MoveStatus waitingAs(MoveStatus other) {
        return with(other.waitingFor, erasure);
    }

    MoveStatus with(Optional<String> obstacle, Erasure other) {
        return with(from, isFromKnown, obstacle, other, cancelledBecause);
    }

    MoveStatus from(Storage source) {
        return with(source, true, waitingFor, erasure, cancelledBecause);
    }

    MoveStatus cancelledBy(Optional<Order> cancel) {
        return with(from, isFromKnown, waitingFor, erasure, cancel.flatMap(Order::unaskedBecause));
    }

    private MoveStatus with(
            Storage source, boolean isKnown, Optional<String> obstacle, Erasure other, Optional<String> cause) {
        return new MoveStatus(
                table,
                order,
                source,
                isKnown,
                step,
                superseded,
                paused,
                released,
                undoable,
                cancellable,
                obstacle,
                progress,
                forecast,
                timeline,
                sites,
                other,
                cause);
    }

    public boolean erased() {
        return erasure == Erasure.DONE;
    }

    public String id() {
        return order.moveId();
    }

    public Storage to() {
        return order.target().orElseThrow();
    }

    /** Whether no site needs the old copy any more. The state says so of this site only. */
    public boolean promotedEverywhere() {
        List<String> promoted = timeline.stream()
                .filter(it -> it.step() == Step.PROMOTED)
                .map(Fact.Confirmed::site)
                .toList();
        return step.isAtLeast(Step.EXPIRED) || promoted.containsAll(sites);
    }

    /** The time until the last site's promotion. Empty while that depends on a fault or an operator, and before anything is measured. */
    public Optional<Duration> eta() {
        return promotedEverywhere() ? Optional.of(Duration.ZERO) : forecast;
    }

    public String state() {
        return superseded ? SUPERSEDED : step.toString();
    }
}
