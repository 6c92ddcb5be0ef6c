package dev.decant.lab.faults;

import dev.decant.lab.history.HistoryEntry.Sighting;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.Moves;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What every run asks of the cluster once its faults have ended. */
final class FinalChecks {

    static final Duration MOVES_FINISH = Duration.ofMinutes(2);

    /** A purge does not wait for a node that is away, which is purged once it is back. */
    private static final Duration STRAGGLERS_ARE_PURGED = Duration.ofSeconds(60);

    private final ScenarioRun run;
    private final Load load;

    FinalChecks(ScenarioRun run) {
        this.run = run;
        this.load = run.load();
    }

    void run() {
        finishMovesUnderLoad();
        // Before any repair is asked for, which would hide that replication does not settle by itself.
        load.settle(run.limit(ScenarioRun.REPLICATION_SETTLES));
        run.note("audited with nobody asking for a repair");
        load.repair();
        // A repair may bring out an order that was never answered.
        load.finishMoves(run.hasFailed() ? Duration.ZERO : run.limit(MOVES_FINISH));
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
        run.operators().close();
        run.note("promoted " + run.operators().promotedByKind());
        long began = System.nanoTime();
        run.expect(load.finishMoves(run.limit(MOVES_FINISH)), "moves did not finish in time: " + unfinished());
        run.traffic().close();
        run.note("moves finished in %.1f s; meanwhile %s".formatted((System.nanoTime() - began) / 1e9, run.sample()));
    }

    /** Looks into the storage nodes themselves. A replica that was away is purged only after its return. */
    private void expectPurged(List<Sighting> sightings) {
        List<String> primaries = sightings.stream().map(Sighting::primary).toList();
        Set<String> retired = new HashSet<>();
        tables().forEach(moves -> retired.addAll(moves.storages()));
        primaries.forEach(retired::remove);
        UnpurgedRows found = UnpurgedRows.find(run.faultCluster(), run.sites(), retired);
        run.expect(found.storages().containsAll(primaries), "a primary has no rows in storage");
        int allowed = 1 + retired.size() / 10;
        List<String> onAQuorum = found.retiredOnAQuorum();
        run.expect(onAQuorum.size() <= allowed, "too many retired copies still have rows on a quorum: " + onAQuorum);
        long began = System.nanoTime();
        while (found.retiredWithRows().size() > allowed
                && System.nanoTime() - began < STRAGGLERS_ARE_PURGED.toNanos()) {
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            found = UnpurgedRows.find(run.faultCluster(), run.sites(), retired);
        }
        List<String> left = found.retiredWithRows();
        List<UnpurgedRows.Shard> some = found.shards().stream().limit(4).toList();
        run.note("%d of %d retired copies still have rows %s".formatted(left.size(), retired.size(), some));
        run.expect(left.size() <= allowed, "too many retired copies still have rows: " + left);
    }

    private Stream<Moves> tables() {
        return IntStream.range(0, load.tables().size()).mapToObj(load::moves);
    }
}
