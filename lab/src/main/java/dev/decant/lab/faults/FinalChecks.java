package dev.decant.lab.faults;

import dev.decant.lab.history.Entry.Sighting;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.Moves;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What every trial asks of the cluster once its faults have ended. */
final class FinalChecks {

    static final Duration MOVES_FINISH = Duration.ofMinutes(2);

    private final ScenarioRun trial;
    private final Load load;

    FinalChecks(ScenarioRun trial) {
        this.trial = trial;
        this.load = trial.load();
    }

    void run() {
        finishMovesUnderLoad();
        // Before any repair is asked for, which would hide that replication does not settle by itself.
        load.settle(trial.limit(ScenarioRun.REPLICATION_SETTLES));
        trial.note("audited with nobody asking for a repair");
        load.repair();
        // A repair may bring out an order that was never answered.
        load.finishMoves(trial.hasFailed() ? Duration.ZERO : trial.limit(MOVES_FINISH));
        load.sightTables();
        load.audit();
        expectPurged(load.sightTables());
    }

    /** A few of the moves that are not over, for a message. */
    List<Move> unfinished() {
        return tables().map(moves -> moves.latest(load.clients().get(0).site()))
                .flatMap(Optional::stream)
                .filter(move -> !move.isOver())
                .limit(4)
                .toList();
    }

    private void finishMovesUnderLoad() {
        trial.operators().close();
        trial.note("promoted " + trial.operators().promotedByKind());
        long began = System.nanoTime();
        trial.expect(load.finishMoves(trial.limit(MOVES_FINISH)), "moves did not finish in time: " + unfinished());
        trial.traffic().close();
        trial.note(
                "moves finished in %.1f s; meanwhile %s".formatted((System.nanoTime() - began) / 1e9, trial.sample()));
    }

    /** Looks into the storage nodes themselves. Writes that came late may leave rows until a second purge. */
    private void expectPurged(List<Sighting> sightings) {
        List<String> primaries = sightings.stream().map(Sighting::primary).toList();
        Set<String> retired = new HashSet<>();
        tables().forEach(moves -> retired.addAll(moves.storages()));
        primaries.forEach(retired::remove);
        UnpurgedRows found = UnpurgedRows.find(trial.stage(), retired);
        trial.expect(found.storages().containsAll(primaries), "a primary has no rows in storage");
        List<String> left = found.retiredWithRows();
        List<UnpurgedRows.Shard> some = found.shards().stream().limit(4).toList();
        trial.note("%d of %d retired copies still have rows %s".formatted(left.size(), retired.size(), some));
        trial.expect(left.size() <= 1 + retired.size() / 10, "too many retired copies still have rows: " + left);
    }

    private Stream<Moves> tables() {
        return IntStream.range(0, load.tables().size()).mapToObj(load::moves);
    }
}
