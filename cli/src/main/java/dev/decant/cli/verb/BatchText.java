package dev.decant.cli.verb;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.Units;
import dev.decant.cli.verb.ProgressWatcher.Amount;
import dev.decant.cli.verb.ProgressWatcher.Reading;
import dev.decant.client.Batch;
import dev.decant.client.Batches.Preview;
import java.util.List;

/** Batches in words. */
final class BatchText {
    private BatchText() {}

    static String preview(Preview preview) {
        if (preview.applied()) {
            return "Would change nothing: this was applied before, as batch " + preview.name() + ".";
        }
        var columns = Columns.headed("TABLE", "FROM", "TO", "SIZE");
        preview.moves().forEach(move -> columns.row(move.table(), move.from(), move.to(), Units.bytes(move.bytes())));
        return columns + "\nWould start " + estimate(preview.moves().size(), preview.bytes(), preview.seconds()) + ".";
    }

    static String estimate(int moves, long bytes, double seconds) {
        return Units.count(moves, "move") + ": " + Units.bytes(bytes) + ", about " + Units.seconds(seconds);
    }

    static Reading reading(Batch batch) {
        return new Reading(
                batch.state(),
                new Amount(batch.progress().bytes(), batch.progress().fraction(), batch.etaSeconds()),
                promoted(batch) + " promoted"
                        + (batch.waitingFor() == null ? "" : ", waiting for " + batch.waitingFor()));
    }

    static Columns details(Batch batch) {
        Batch.Counts n = batch.moves();
        var columns = new Columns()
                .row("batch", batch.name())
                .row("state", batch.state())
                .row("created", batch.createdAt())
                .row(
                        "moves",
                        "%d: %d waiting, %d moving, %d promoted (%d purged), %d cancelled, %d refused"
                                .formatted(
                                        n.total(),
                                        n.waiting(),
                                        n.moving(),
                                        n.promoted(),
                                        n.purged(),
                                        n.cancelled(),
                                        n.refused()))
                .field("rolled back", batch.rolledBack() == 0 ? null : Units.count(batch.rolledBack(), "table"))
                .row("progress", progress(batch))
                .field("ETA", batch.hasEnded() ? null : Units.seconds(batch.etaSeconds()))
                .field("waiting for", batch.waitingFor());
        batch.problems().forEach(problem -> columns.row("line " + problem.line(), problem.message()));
        return columns;
    }

    static Columns summary(List<Batch> batches) {
        var columns = Columns.headed("BATCH", "STATE", "PROMOTED", "PROGRESS", "ETA", "WAITING FOR");
        for (Batch batch : batches) {
            columns.row(
                    batch.name(),
                    batch.state() + (batch.rolledBack() == 0 ? "" : ", rolled back"),
                    promoted(batch),
                    progress(batch),
                    Units.seconds(batch.etaSeconds()),
                    batch.waitingFor());
        }
        return columns;
    }

    private static String promoted(Batch batch) {
        return batch.moves().promoted() + "/" + batch.moves().total();
    }

    private static String progress(Batch batch) {
        return Units.percent(batch.progress().fraction()) + ", "
                + Units.bytes(batch.progress().bytes()) + " of "
                + Units.bytes(batch.progress().totalBytes());
    }
}
