package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.verb.ProgressWatcher.Reading;
import dev.decant.client.Backups;
import dev.decant.client.Shape;
import dev.decant.client.Table;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description =
                "Create a table from a point in a bucket, and wait until it is whole. Ctrl-C stops only the watching.")
final class TableRestoreVerb implements Runnable {
    @Parameters(paramLabel = "TABLE", description = "The new table's name.")
    private String name;

    @Option(names = "--placement", paramLabel = "NAME", required = true, description = "See: decant placement list.")
    private String placement;

    @Option(
            names = "--shards",
            paramLabel = "N",
            defaultValue = "16",
            description = "A power of two up to 65536 (default 16).")
    private int shards;

    @Option(names = "--home", paramLabel = "SITE", description = TableVerbs.HOME)
    private @Nullable String home;

    @Mixin
    private SourceOptions from;

    @Mixin
    private ProgressWatcher watch;

    @Mixin
    private ChangeSession change;

    @Override
    public void run() {
        Backups.Source source = from.of(name, change);
        Shape shape = new Shape(placement, shards);
        if (!change.proceedsTo("create %s on %s, from table %s in backup %s"
                .formatted(name, shape, source.table(), source.backup()))) {
            return;
        }
        Table ordered =
                change.client().backups().restore(name, shape, home, source).execute();
        Table table = watch.until(
                change,
                TableVerbs.following(change, ordered),
                it -> it.restoreFailed() != null || (it.primary() != null && !it.restoring()),
                it -> it.primary() == null
                        ? TableVerbs.creation(it)
                        : new Reading(it.restoring() ? "restoring" : "ready", null, it.restoreWaitingFor()));
        if (table.restoreFailed() != null) {
            throw ExitCode.FAILED.because("the restore of " + name + " failed: " + table.restoreFailed());
        }
        change.show(table, it -> name + " is restored on " + shape);
    }
}
