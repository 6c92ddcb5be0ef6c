package dev.decant.cli.verb;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import dev.decant.cli.file.DocumentSource;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.FailureMessages;
import dev.decant.cli.terminal.Units;
import dev.decant.cli.verb.BackupFolder.Part;
import dev.decant.cli.verb.BackupFolder.SavedTable;
import dev.decant.cli.verb.RestoreLog.Progress;
import dev.decant.client.Call;
import dev.decant.client.DecantException.Refused;
import dev.decant.client.DecantException.Unanswered;
import dev.decant.client.Document;
import dev.decant.client.Documents;
import dev.decant.client.Op;
import dev.decant.client.Shape;
import dev.decant.client.Status;
import dev.decant.client.Table;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Check a backup, and create its tables as they were. Run it again to go on where it stopped.",
        footer = """

                Examples:
                  decant restore /backups/2027-01-05 --check
                  decant restore /backups/2027-01-05 --table reviews --as reviews-restored""")
public final class RestoreVerb implements Callable<Void> {
    /** Below that of any document. */
    private static final String LEAST_VERSION = "0".repeat(15) + "1" + "0".repeat(16);

    /** A table that a restore has created, and how far it is filled. */
    private record Target(Table table, Progress progress) {}

    private record Result(int tables, DocumentCounter.Total copied) {}

    @Parameters(paramLabel = "FOLDER", description = "The backup's folder.")
    private Path folder;

    @Mixin
    private BackupOptions options;

    @Option(names = "--as", paramLabel = "TABLE", description = "With --table: restore it under this name.")
    private String newName;

    @Option(names = "--placement", paramLabel = "NAME", description = "Put the tables there (default: where each was).")
    private String placement;

    @Option(names = "--home", paramLabel = "SITE", description = TableVerbs.HOME)
    private @Nullable String home;

    @Option(
            names = "--progress",
            paramLabel = "FILE",
            description = "Where to note how far it has come (default: in FOLDER).")
    private Path progressFile;

    /**
     * Finds a damaged backup before it is needed. Off, since nothing is restored. Turn it on after copying one. Not
     * measured; journal 0252.
     */
    @Option(names = "--check", description = "Only check the backup. Needs no cluster.")
    private boolean onlyCheck;

    @Mixin
    private ProgressWatcher watch;

    @Mixin
    private ChangeSession change;

    @SuppressWarnings("NullAway.Init") // opened first thing in the run
    private BackupFolder backup;

    @SuppressWarnings("NullAway.Init") // likewise
    private RestoreLog log;

    @SuppressWarnings("NullAway.Init") // likewise
    private String site;

    private boolean hasChanged;

    @Override
    public Void call() throws IOException {
        DocumentCounter tally = options.newTally();
        List<SavedTable> tables = checkedTables();
        if (onlyCheck) {
            change.show(tables, all -> "Found no damage in " + Units.count(all.size(), "table") + ".");
        } else {
            log = new RestoreLog(progressFile == null ? folder.resolve("restores") : progressFile);
            Status status = change.client().status().execute();
            site = status.site();
            try {
                restore(tables, tally, new FilledTables(change, watch, status));
            } catch (RuntimeException failure) {
                throw hasChanged ? FailureMessages.afterChanges(failure) : failure;
            }
        }
        return null;
    }

    private void restore(List<SavedTable> tables, DocumentCounter tally, FilledTables filled) throws IOException {
        Map<SavedTable, Target> targets = new LinkedHashMap<>();
        for (SavedTable saved : tables) {
            Optional<Target> begun = begunEarlier(saved);
            if (begun.isPresent() && log.hasEnded(begun.get().progress())) {
                requireUnchanged(saved, begun.get().table());
            }
            begun.ifPresent(it -> targets.put(saved, it));
        }
        List<SavedTable> missing =
                tables.stream().filter(it -> !targets.containsKey(it)).toList();
        requirePlacements(missing);
        TableVerbs.requirePossibleHome(change, home);
        if (!change.proceedsTo("restore " + Units.count(tables.size(), "table") + " from "
                + backup.header().began())) {
            return;
        }
        // All are ordered first, as each creation waits for every site.
        for (SavedTable saved : missing) {
            targets.put(saved, create(saved));
            hasChanged = true;
        }
        for (SavedTable saved : tables) {
            Target target = requireNonNull(targets.get(saved));
            if (!log.hasEnded(target.progress())) {
                hasChanged = true;
                filled.add(fill(saved, target, tally));
            }
        }
        filled.open();
        log.end(targets.values().stream().map(Target::progress).toList());
        change.show(
                new Result(tables.size(), tally.total()),
                it -> "Restored %s. This run copied %s.".formatted(Units.count(it.tables(), "table"), it.copied()));
    }

    /** All is read before anything is written, so a damaged backup changes nothing. */
    private List<SavedTable> checkedTables() throws IOException {
        String selection = options.selection();
        if (newName != null && options.table == null) {
            throw ExitCode.USAGE.because("--as needs --table");
        }
        backup = new BackupFolder(folder);
        if (backup.header() == null) {
            throw ExitCode.REFUSED.because(folder + " holds no backup");
        }
        List<SavedTable> tables = backup.tables().stream()
                .filter(it -> options.selects(it.name()))
                .toList();
        if (tables.isEmpty()) {
            throw ExitCode.REFUSED.because("the backup has nothing of " + selection);
        }
        for (SavedTable table : tables) {
            if (!backup.isWhole(table)) {
                throw ExitCode.REFUSED.because(
                        "the backup of " + table.name() + " is unfinished, or its manifest cut short");
            }
        }
        backup.verify(tables);
        return tables;
    }

    /** A table that no restore made is refused: its later writes and deletions would hide what is restored. */
    private Optional<Target> begunEarlier(SavedTable saved) {
        return TableVerbs.find(change, nameOf(saved))
                .execute()
                .map(table -> log.attemptsAt(subjectOf(saved)).stream()
                        .filter(attempt -> hasCreated(attempt, saved, table))
                        .map(attempt -> new Target(table, attempt))
                        .findFirst()
                        .orElseThrow(() -> ExitCode.REFUSED.because(
                                "table " + table.name() + " exists. Delete it, or give --table and --as")));
    }

    /** The cluster knows: for a table that is there, only the key that created it is taken. */
    private boolean hasCreated(Progress attempt, SavedTable saved, Table table) {
        try {
            change.client()
                    .tables()
                    .repeatForRestore(
                            table, shapeOf(saved), saved.keySeparator(), attempt.versionFloor(), attempt.creation())
                    .execute();
            return true;
        } catch (Refused refused) {
            if (refused.status() != HTTP_CONFLICT) {
                throw refused;
            }
            return false;
        }
    }

    /** The same command again may be a repeat that missed the end, or a wish for documents that have been lost since. */
    private void requireUnchanged(SavedTable saved, Table table) throws IOException {
        if (!holds(table, backup.partsOf(saved), List.of())) {
            throw ExitCode.REFUSED.because("table " + table.name()
                    + " was restored before, and now differs from the backup, as it does after any write or expiry."
                    + " To get the backup's documents beside it, give --table and --as");
        }
    }

    /** Whether it has all documents of the whole parts, and no others than those of the begun ones. */
    private boolean holds(Table table, List<Part> whole, List<Part> begun) throws IOException {
        long[] difference = {0};
        backup.forEach(whole, document -> difference[0] += hashOf(document));
        Set<Long> allowed = new HashSet<>();
        backup.forEach(begun, document -> allowed.add(hashOf(document)));
        DocumentCounter pace = options.newTally();
        Documents documents = change.client().documents(table.name(), table.id());
        for (Document document : table.restoring() ? documents.scanUnfinished() : documents.scanExact(0, 1)) {
            long hash = hashOf(document);
            difference[0] -= allowed.contains(hash) ? 0 : hash;
            pace.add(document.json());
            pace.keepToRate();
        }
        return difference[0] == 0;
    }

    private static long hashOf(Document document) {
        String digest = ChecksummedLog.sha256((document.version() + document.key()).getBytes(UTF_8));
        return HexFormat.fromHexDigitsToLong(digest, 0, 16);
    }

    /** So that a missing one leaves no empty tables behind. The first creation checks its own, if there is no other. */
    private void requirePlacements(List<SavedTable> tables) {
        Set<String> lacking = tables.stream().map(it -> shapeOf(it).placement()).collect(toCollection(TreeSet::new));
        if (lacking.size() < (change.isDryRun() ? 1 : 2)) {
            return;
        }
        try {
            change.client().placements().list().execute().stream()
                    .filter(it -> it.state().equals("ready"))
                    .forEach(it -> lacking.remove(it.name()));
        } catch (Refused | Unanswered unknown) {
            // A token with a prefix may not list them, and the list needs every ring.
            return;
        }
        if (!lacking.isEmpty()) {
            throw ExitCode.REFUSED.because(
                    "give --placement, or first add what the backup needs: " + String.join(", ", lacking));
        }
    }

    private Target create(SavedTable saved) throws IOException {
        String[] greatest = {LEAST_VERSION};
        backup.forEach(backup.partsOf(saved), document -> {
            String version = requireNonNull(document.version());
            greatest[0] = version.compareTo(greatest[0]) > 0 ? version : greatest[0];
        });
        var attempt = new Progress(subjectOf(saved), UUID.randomUUID().toString(), greatest[0], site, 0);
        // Noted first, or a stop in between would leave a table that is refused as somebody else's.
        log.note(attempt);
        try {
            return new Target(orderHidden(saved, attempt), attempt);
        } catch (Refused refused) {
            // The creation of a run that was stopped may only just have arrived.
            return begunEarlier(saved).orElseThrow(() -> refused);
        }
    }

    /** A server of release 0.7.0 or earlier cannot keep a table from its clients. */
    private Table orderHidden(SavedTable saved, Progress attempt) {
        try {
            return change.client()
                    .tables()
                    .createToFill(
                            nameOf(saved),
                            shapeOf(saved),
                            saved.keySeparator(),
                            home,
                            attempt.versionFloor(),
                            attempt.creation())
                    .execute();
        } catch (Refused refused) {
            if (!refused.code().equals("invalid-body")) {
                throw refused;
            }
            return order(saved, attempt).execute();
        }
    }

    private Call<Table> order(SavedTable saved, Progress attempt) {
        return change.client()
                .tables()
                .createForRestore(
                        nameOf(saved),
                        shapeOf(saved),
                        saved.keySeparator(),
                        home,
                        attempt.versionFloor(),
                        attempt.creation());
    }

    private Table fill(SavedTable saved, Target target, DocumentCounter tally) throws IOException {
        TableVerbs.awaitReady(change, watch, target.table());
        // Refused if a racing creation came first, whose clients may have written below the version floor.
        Table table =
                watch.until(change, order(saved, target.progress()), it -> it.primary() != null, TableVerbs::creation);
        if (table.move() == null) {
            TableVerbs.requireShape(table, shapeOf(saved));
        }
        var writer = new Import(change, entry -> Op.restore(table.name(), entry).onlyIn(table.id()), tally);
        List<Part> parts = backup.partsOf(saved);
        Progress from = target.progress();
        for (int done = partsKept(table, parts, from); done < parts.size(); done++) {
            try (InputStream lines = backup.open(parts.get(done))) {
                writer.run(DocumentSource.ofBackup(lines), line -> {});
            }
            log.note(new Progress(from.subject(), from.creation(), from.versionFloor(), site, done + 1));
        }
        return table;
    }

    /** What another site took may never get here, and what this one took may have gone with its disks. */
    private int partsKept(Table table, List<Part> parts, Progress noted) throws IOException {
        int done = noted.site().equals(site) ? noted.parts() : 0;
        List<Part> next = parts.stream().skip(done).limit(1).toList();
        return done > 0 && holds(table, parts.subList(0, done), next) ? done : 0;
    }

    private Shape shapeOf(SavedTable saved) {
        return placement == null
                ? saved.shape()
                : new Shape(placement, saved.shape().shards());
    }

    private String nameOf(SavedTable saved) {
        return newName == null ? saved.name() : newName;
    }

    private String subjectOf(SavedTable saved) {
        return saved.name() + " " + backup.header().began() + " as " + nameOf(saved);
    }
}
