package dev.decant.lab.faults;

import static java.util.Objects.requireNonNull;

import dev.decant.lab.load.Move;
import dev.decant.lab.load.Moves;
import dev.decant.lab.load.SiteConnections;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A busy table that the operators leave alone, for a scenario to move step by step. Each call waits until it works. */
public final class ScenarioTable {

    private final ScenarioRun run;
    private final Moves moves;
    private final SiteConnections site;

    ScenarioTable(ScenarioRun run, Moves moves, SiteConnections site) {
        this.run = run;
        this.moves = moves;
        this.site = site;
    }

    /** The same table, for an operator in that site. */
    public ScenarioTable in(String name) {
        return new ScenarioTable(
                run, moves, run.load().clients().get(run.sites().indexOf(name)).site());
    }

    /** To another shard count, keeping the old copy for no time. */
    public Move start(String placement, boolean hold) {
        return start(placement, Optional.of("0s"), hold);
    }

    public Move start(String placement, Optional<String> retain, boolean hold) {
        int shards = until("the table to be shown", () -> moves.latest(site)).shards() == 8 ? 2 : 8;
        return order("a move", () -> moves.start(site, placement, shards, retain, hold));
    }

    public Move collect(String placement, String age, boolean hold) {
        return order("a collection", () -> moves.collect(site, placement, age, hold));
    }

    public Move cancel(Move move) {
        return order("a cancel", () -> moves.order(site, move, "cancel"));
    }

    public Move tell(Move move, String verb) {
        return until(verb + " to be accepted", () -> moves.order(site, move, verb));
    }

    public Move await(Move move, String state) {
        return await(move, "reach " + state, now -> now.reached(state));
    }

    public Move await(Move move, String what, Predicate<Move> condition) {
        return until(
                "the move of " + move.table() + " to " + what,
                () -> moves.status(site, move).filter(condition));
    }

    public Move status(Move move) {
        return await(move, "be shown", any -> true);
    }

    /** An order whose answer was lost shows as the table's latest move, and must not be given twice. */
    private Move order(String what, Supplier<Optional<Move>> call) {
        Move before = until("the table to be shown", () -> moves.latest(site));
        return until(
                what + " to be accepted",
                () -> moves.latest(site)
                        .flatMap(latest -> latest.id().equals(before.id()) ? call.get() : Optional.of(latest)));
    }

    private Move until(String what, Supplier<Optional<Move>> attempt) {
        AtomicReference<Move> found = new AtomicReference<>();
        run.await(what, () -> {
            attempt.get().ifPresent(found::set);
            return found.get() != null;
        });
        return requireNonNull(found.get());
    }
}
