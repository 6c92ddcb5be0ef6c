package dev.decant.cli.verb;

import dev.decant.cli.file.InputFile;
import java.io.IOException;
import java.nio.file.Path;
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
            change.show(batches.preview(plan).execute(), BatchText::preview);
        } else {
            BatchVerbs.report(change, watch, batches.apply(plan).execute());
        }
        return null;
    }
}
