package dev.decant.cli.verb;

import dev.decant.cli.file.InputFile;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.client.Batch;
import dev.decant.client.Batches;
import dev.decant.client.Storage;
import dev.decant.client.Table;
import dev.decant.operations.plan.MovePlan;
import dev.decant.protocol.row.PlacementName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "apply", description = "Start a plan's moves as one batch. Harmless to repeat.", footer = """

                A plan has one move on a line, and '#' begins a comment:
                  reviews:2019  placement=cold
                  answers       shards=64 retain=1h priority=5 hold=true

                Examples:
                  decant apply archive.plan --dry-run
                  decant plan drain hot | decant apply - --wait""")
public final class ApplyVerb implements Callable<Void> {
    @Parameters(paramLabel = "FILE", description = "The plan, or - for standard input.")
    private Path file;

    @Mixin
    private ProgressWatcher.IfAsked watch;

    @Mixin
    private ChangeSession change;

    @Override
    public Void call() throws IOException {
        var batches = change.client().batches();
        String plan = InputFile.read(file);
        if (change.isDryRun()) {
            Batches.Preview preview = batches.preview(plan).execute();
            if (preview.applied()) {
                requireStillSo(plan, batches.get(preview.name()).execute());
            }
            change.show(preview, BatchText::preview);
        } else {
            Batch batch = batches.apply(plan).execute();
            // A new batch is running, and none of its moves has begun.
            if (!batch.state().equals("running")
                    || batch.moves().waiting() < batch.moves().total()) {
                requireStillSo(plan, batch);
                change.terminal()
                        .note("This plan was applied before, as batch " + batch.name() + ". No new move starts.");
            }
            BatchVerbs.report(change, watch, batch);
        }
        return null;
    }

    /** The same plan gives the same batch, whatever has become of its tables. A script may go on to switch a ring off. */
    private void requireStillSo(String plan, Batch batch) {
        if (batch.rolledBack() > 0) {
            throw stale(batch, "was rolled back");
        }
        if (batch.state().equals("cancelling")) {
            throw stale(batch, "is being cancelled");
        }
        if (!batch.hasEnded()) {
            return;
        }
        int missed = batch.moves().total() - batch.moves().promoted();
        if (missed > 0) {
            throw stale(batch, "ended with " + Units.count(missed, "move") + " not promoted");
        }
        for (MovePlan.Move line : MovePlan.parse(plan).moves()) {
            String table = line.table().name();
            Optional<Storage> elsewhere = TableVerbs.find(change, table)
                    .execute()
                    .map(Table::primary)
                    .filter(it -> !line.placement()
                                    .map(PlacementName::shorten)
                                    .orElse(it.placement())
                                    .equals(it.placement())
                            || line.shards().orElse(it.shards()) != it.shards());
            if (elsewhere.isPresent()) {
                throw stale(batch, table + " is now on " + elsewhere.get().shape());
            }
        }
    }

    private static ExitCode.Stop stale(Batch batch, String since) {
        return ExitCode.FAILED.because(
                "this plan was applied before, as batch %s, and %s. To run it again, name it anew with a line \"batch NAME\""
                        .formatted(batch.name(), since));
    }
}
