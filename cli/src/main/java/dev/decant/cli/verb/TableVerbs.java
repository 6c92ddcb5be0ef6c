package dev.decant.cli.verb;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.cli.verb.ProgressWatcher.Reading;
import dev.decant.client.Backups;
import dev.decant.client.Call;
import dev.decant.client.DecantException.Refused;
import dev.decant.client.Move;
import dev.decant.client.Shape;
import dev.decant.client.Storage;
import dev.decant.client.Table;
import dev.decant.client.Tables;
import dev.decant.server.api.RequestRules;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "table",
        description = "Create, list, inspect and delete tables.",
        footer = """

                Examples:
                  decant table create reviews --placement hot --shards 16
                  decant table list reviews:
                  decant table list --sort size --node us-east-hot-1
                  decant table pin reviews
                  decant table revert reviews --at 2027-01-05T09:00:00Z --dry-run
                  decant table delete reviews --retain 7d""",
        subcommands = {TableRestoreVerb.class, TableRevertVerb.class})
public final class TableVerbs {
    static final String HOME =
            "The one site that takes conditional writes (default: the placement's first). With 'any' all do, and two can both win.";

    @Command(description = "Create a table, and wait until it is usable. Harmless to repeat.")
    void create(
            @Parameters(paramLabel = "TABLE", description = "The table's name.") String name,
            @Option(
                            names = "--placement",
                            paramLabel = "NAME",
                            required = true,
                            description = "See: decant placement list.")
                    String placement,
            @Option(
                            names = "--shards",
                            paramLabel = "N",
                            defaultValue = "16",
                            description = "A power of two up to 65536 (default 16).")
                    int shards,
            @Option(
                            names = "--key-separator",
                            paramLabel = "TEXT",
                            description =
                                    "Keep keys in order that are equal up to this text, for 'doc list'. It never changes.")
                    @Nullable
                    String separator,
            @Option(names = "--home", paramLabel = "SITE", description = HOME) @Nullable String home,
            // Returns sooner. Off, since the table may not be usable yet. Turn it on to create many at once. Not
            // measured; no journal entry.
            @Option(
                            names = "--no-wait",
                            negatable = true,
                            description = "Wait until it is usable (default), or only until the order is stored.")
                    boolean noWait,
            @Mixin ProgressWatcher watch,
            @Mixin ChangeSession change) {
        var tables = change.client().tables();
        var shape = new Shape(placement, shards);
        if (change.isDryRun()) {
            change.rehearse(() -> RequestRules.table(shards, separator));
            find(change, name).execute().ifPresent(it -> {
                requireSeparator(it, separator, ExitCode.REFUSED);
                requireHome(it, home, ExitCode.REFUSED);
            });
            requirePossibleHome(change, home);
            change.proceedsTo(rehearseCreation(change, name, shape));
            return;
        }
        Table table = tables.create(name, placement, shards, separator, home).execute();
        if (!noWait && table.primary() == null) {
            table = awaitReady(change, watch, table);
        }
        requireSeparator(table, separator, ExitCode.FAILED);
        requireHome(table, home, ExitCode.FAILED);
        requireShape(table, shape);
        change.show(table, t -> name + (t.primary() == null ? " is being created on " : " is ready on ") + shape);
    }

    @Command(
            name = "set-home",
            description =
                    "Give a home to a table whose home is 'any', and wait until no other site takes its conditions.")
    void setHome(
            @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.") String name,
            @Parameters(
                            index = "1",
                            paramLabel = "SITE",
                            description =
                                    "The one site that is to take its conditional writes. With 'any', a table from before there were homes gets none.")
                    String site,
            @Mixin ProgressWatcher watch,
            @Mixin ChangeSession change) {
        Table table = change.client().tables().get(name).execute();
        if (change.isDryRun()) {
            requirePossibleHome(change, site);
            requireHome(table, hasHome(table) ? site : null, ExitCode.REFUSED);
        }
        if (site.equals(Table.ANY_HOME)) {
            if (change.proceedsTo("let every site go on taking conditional writes to " + name)) {
                change.show(
                        change.client().tables().setHome(table, site).execute(),
                        it -> name + " keeps the home any: two sites can both win a condition.");
            }
            return;
        }
        if (!change.proceedsTo("have all sites but " + site + " refuse conditional writes to " + name + ", for good")) {
            return;
        }
        change.client().tables().setHome(table, site).execute();
        Table homed = watch.until(
                change,
                following(change, table),
                TableVerbs::hasHome,
                it -> hasHome(it) ? Reading.of("done") : new Reading("handing over", null, "every site must confirm"));
        requireHome(homed, site, ExitCode.FAILED);
        change.show(homed, it -> "The home of " + name + " is " + site + ".");
    }

    @Command(
            name = "cancel-revert",
            description = "Stop a revert, and wait until it has ended. What it has written stays.")
    void cancelRevert(
            @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.") String name,
            @Parameters(index = "1", paramLabel = "ID", description = "The revert, as 'table revert' has shown it.")
                    String id,
            @Mixin ProgressWatcher watch,
            @Mixin ChangeSession change) {
        Backups backups = change.client().backups();
        change.rehearse(() -> backups.revert(name, id).execute());
        if (change.proceedsTo("stop the revert " + id + " of " + name)) {
            backups.cancelRevert(name, id).execute();
            Backups.Revert revert = TableRevertVerb.awaitEnd(change, watch, name, id);
            ChangeSession.refuseIf(revert.state() == Backups.State.DONE, "the revert " + id + " is done already");
            change.show(revert, it -> "The revert " + id + " has ended: " + it.cause() + ".");
        }
    }

    @Command(description = "Keep policies and proposed plans from moving a table. You still can.")
    void pin(
            @Parameters(paramLabel = "TABLE", description = "The table's name.") String name,
            @Mixin ChangeSession change) {
        change.client().tables().get(name).execute();
        if (change.proceedsTo("pin " + name)) {
            change.show(change.client().tables().pin(name).execute(), it -> name + " is pinned.");
        }
    }

    @Command(description = "Let policies and proposed plans move a table again.")
    void unpin(
            @Parameters(paramLabel = "TABLE", description = "The table's name.") String name,
            @Mixin ChangeSession change) {
        change.client().tables().get(name).execute();
        if (change.proceedsTo("lift the pin of " + name)) {
            change.show(change.client().tables().unpin(name).execute(), it -> name + " is not pinned.");
        }
    }

    @Command(aliases = "ls", description = "List tables by name, or the largest, busiest or longest idle first.")
    void list(
            @Parameters(paramLabel = "PREFIX", arity = "0..1", description = "Only names that start so.") String prefix,
            @Option(
                            names = "--sort",
                            paramLabel = "name|size|rate|idle",
                            description = "What to order by (default: name).")
                    String sort,
            @Option(
                            names = "--node",
                            paramLabel = "NODE",
                            description = "Only those with a replica on this storage node.")
                    String node,
            @Mixin LimitOption limit,
            @Mixin CommandSession session) {
        session.show(
                limit.of(session.client().tables().find(prefix, sort, node), session.terminal()), TableVerbs::summary);
    }

    @Command(
            aliases = {"view", "inspect"},
            description = "Show a table's size, traffic, storages and latest move.")
    void show(
            @Parameters(paramLabel = "TABLE", description = "The table's name.") String name,
            @Mixin CommandSession session) {
        Tables tables = session.client().tables();
        session.show(tables.get(name).execute(), table -> details(table, usageOf(tables, name)));
    }

    @Command(description = "Delete a table. While it is retained, 'doc export --deleted' still reads it.")
    void delete(
            @Parameters(paramLabel = "TABLE", description = "The table's name.") String name,
            @Option(
                            names = "--retain",
                            paramLabel = "DURATION",
                            defaultValue = "24h",
                            description = "How long its documents stay on disk (default 24h).")
                    Duration retain,
            @Mixin ProgressWatcher.IfAsked watch,
            @Mixin ChangeSession.Destructive change) {
        var tables = change.client().tables();
        Table table = tables.get(name).execute();
        change.rehearse(() -> RequestRules.retention(retain));
        String retained = Units.seconds(retain.toSeconds());
        if (!change.proceedsTo("delete table " + name + ", and erase its documents for good after " + retained)) {
            return;
        }
        tables.delete(table, retain).execute();
        if (watch.isAsked()) {
            watch.until(
                    change,
                    find(change, name).map(now -> now.filter(it -> it.id().equals(table.id()))),
                    Optional::isEmpty,
                    t -> Reading.of(t.isEmpty() ? "deleted" : "deleting"));
        }
        change.show(
                Map.of("deleted", name),
                deleted -> "Deleted " + name + ". Its documents are retained for " + retained + ".");
    }

    @Command(description = "List the deleted tables of a name that can still be exported, the latest first.")
    void deleted(
            @Parameters(paramLabel = "TABLE", description = "The name.") String name, @Mixin CommandSession session) {
        session.show(session.client().tables().listDeleted(name).execute(), all -> {
            var columns = Columns.headed("ID", "DELETED AT", "BY", "RETAINED FOR");
            all.forEach(it -> columns.row(it.id(), it.deletedAt(), it.deletedBy(), it.retain()));
            return columns;
        });
    }

    static String rehearseCreation(CommandSession session, String name, Shape shape) {
        if (session.client().placements().list().execute().stream()
                .noneMatch(p -> p.name().equals(shape.placement()) && p.state().equals("ready"))) {
            throw ExitCode.REFUSED.because("there is no placement " + shape.placement());
        }
        Optional<Shape> present =
                find(session, name).execute().map(Table::primary).map(Storage::shape);
        if (present.isPresent() && !present.get().equals(shape)) {
            throw ExitCode.REFUSED.because(name + " exists on " + present.get() + ". To change that, move it");
        }
        return present.isPresent() ? "leave " + name + " as it is, on " + shape : "create " + name + " on " + shape;
    }

    /** For a table whose creation has been ordered, so whatever stops the wait is no refusal. */
    static Table awaitReady(ChangeSession session, ProgressWatcher watch, Table ordered) {
        return watch.until(session, following(session, ordered), t -> t.primary() != null, TableVerbs::creation);
    }

    static Call<Table> following(ChangeSession session, Table ordered) {
        return find(session, ordered.name())
                .map(now -> now.filter(it -> it.id().equals(ordered.id()))
                        .orElseThrow(() -> ExitCode.FAILED.because(ordered.name() + " has been deleted meanwhile")));
    }

    private static boolean hasHome(Table table) {
        return !table.home().equals(Table.ANY_HOME);
    }

    private static void requireHome(Table table, @Nullable String asked, ExitCode otherwise) {
        if (asked != null && !table.home().equals(asked)) {
            throw otherwise.because("another call has given " + table.name() + " the home " + table.home());
        }
    }

    static void requirePossibleHome(CommandSession session, @Nullable String home) {
        if (home != null && !home.equals(Table.ANY_HOME)) {
            requireServing(session, home);
        }
    }

    private static void requireServing(CommandSession session, String site) {
        if (session.client().sites().execute().sites().stream()
                .noneMatch(it -> it.name().equals(site) && it.state().equals("active"))) {
            throw ExitCode.REFUSED.because("there is no active site " + site);
        }
    }

    /** Creations that race are all accepted, and make one table. */
    static void requireShape(Table table, Shape asked) {
        if (table.primary() != null && !table.primary().shape().equals(asked)) {
            throw ExitCode.FAILED.because(
                    "%s is on %s, and not on %s: another order for it came at the same time. To change that, move it"
                            .formatted(table.name(), table.primary().shape(), asked));
        }
    }

    private static void requireSeparator(Table table, @Nullable String asked, ExitCode otherwise) {
        if (!Objects.equals(table.keySeparator(), asked)) {
            throw otherwise.because(table.name() + " has been created with another key separator, which never changes");
        }
    }

    static Call<Optional<Table>> find(CommandSession session, String name) {
        return () -> session.client()
                .tables()
                .get(name)
                .map(Optional::of)
                .async()
                .exceptionallyCompose(
                        failure -> failure.getCause() instanceof Refused refused && refused.status() == 404
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : CompletableFuture.failedFuture(failure));
    }

    /** It takes storage nodes to answer, and the rest is worth showing when they do not. */
    private static String usageOf(Tables tables, String name) {
        return tables.usage(name)
                .map(it -> "about %s, %.0f requests/s".formatted(Units.bytes(it.bytes()), it.requestsPerSecond()))
                .async()
                .exceptionally(failure -> "unknown")
                .completeOnTimeout("unknown", 2, TimeUnit.SECONDS)
                .join();
    }

    static Reading creation(Table table) {
        return table.primary() != null ? Reading.of("ready") : new Reading("creating", null, "every site must confirm");
    }

    private static Columns summary(List<Table> tables) {
        if (tables.stream().anyMatch(it -> it.idleMillis() != null)) {
            return measures(tables);
        }
        var columns = Columns.headed("TABLE", "PRIMARY", "SIZE", "COPIES", "HOME", "LATEST MOVE");
        for (Table table : tables) {
            Move move = table.move();
            String latest = move == null ? null : MoveText.state(move) + ", " + MoveText.route(move);
            columns.row(
                    table.name(),
                    primary(table),
                    Units.bytes(table.bytes()),
                    table.storages().size(),
                    table.home(),
                    latest);
        }
        return columns;
    }

    private static Columns measures(List<Table> tables) {
        var columns = Columns.headed("TABLE", "PRIMARY", "SIZE", "REQUESTS/S", "IDLE", "PINNED");
        tables.forEach(it -> columns.row(
                it.name(),
                primary(it),
                Units.bytes(it.bytes()),
                Units.decimal(it.requestsPerSecond()),
                it.idleMillis() == null ? null : Units.seconds(it.idleMillis() / 1000),
                it.pinned() ? "yes" : null));
        return columns;
    }

    private static Columns details(Table table, String usage) {
        var columns = new Columns()
                .row("table", table.name())
                .row("id", table.id())
                .row("primary", primary(table))
                .row("home", table.home())
                .field("pinned", table.pinned() ? "yes" : null)
                .row("usage", usage);
        if (table.restoring() || table.restoreFailed() != null) {
            columns.row(
                    "restore",
                    table.restoreFailed() == null
                            ? "waiting for " + Objects.requireNonNullElse(table.restoreWaitingFor(), "its rows")
                            : "failed: " + table.restoreFailed());
        }
        if (table.restoredFrom() != null) {
            columns.row("source", SourceOptions.describe(table.restoredFrom()));
        }
        if (table.keySeparator() != null) {
            columns.row("key separator", table.keySeparator());
        }
        for (Storage storage : table.storages()) {
            columns.row(
                    "storage",
                    storage.id() + "  " + storage.shape() + (storage.equals(table.primary()) ? "  (primary)" : ""));
        }
        return table.move() == null ? columns : MoveText.describe(table.move(), columns);
    }

    private static Object primary(Table table) {
        return table.primary() == null ? "being created" : table.primary().shape();
    }
}
