package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.verb.ProgressWatcher.Reading;
import dev.decant.client.Backups;
import dev.decant.client.Shape;
import dev.decant.client.Table;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.server.api.RequestRules;
import java.util.Optional;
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
        Optional<Backups.Saved> found = SourceOptions.find(source, change);
        String point = SourceOptions.describe(source, found);
        change.rehearse(() -> rehearse(shape, found));
        if (!change.proceedsTo("create %s on %s, from %s".formatted(name, shape, point))) {
            return;
        }
        change.terminal().note("Restoring " + point + ".");
        Table ordered = change.client()
                .backups()
                .restore(name, shape, home, found.map(Backups.Saved::source).orElse(source))
                .execute();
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
        found.ifPresent(asked -> requireFrom(asked, table.restoredFrom()));
        if (table.move() == null) {
            TableVerbs.requireShape(table, shape);
        }
        change.show(table, it -> name + " is restored on " + shape);
    }

    /** Creations that race make one table. Servers show its source only once none of them is of release 0.7.0. */
    private void requireFrom(Backups.Saved asked, Backups.@Nullable Saved has) {
        if (has == null
                ? change.client().status().execute().level().current() >= FormatLevel.V7.code()
                : !has.source().equals(asked.source())) {
            throw ExitCode.FAILED.because("another restore created %s at the same time%s: restore under another name"
                    .formatted(name, has == null ? "" : ", from " + SourceOptions.describe(has)));
        }
    }

    private void rehearse(Shape shape, Optional<Backups.Saved> found) {
        RequestRules.table(shards, null);
        TableVerbs.requirePossibleHome(change, home);
        TableVerbs.rehearseCreation(change, name, shape);
        TableVerbs.find(change, name)
                .execute()
                .ifPresent(it -> ChangeSession.refuseIf(
                        !it.restoring() || it.restoredFrom() == null || !found.equals(Optional.of(it.restoredFrom())),
                        "table " + name + " is there already"));
    }
}
