package dev.decant.cli.verb;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.cli.verb.BackupFolder.Part;
import dev.decant.cli.verb.BackupFolder.SavedTable;
import dev.decant.client.Op;
import dev.decant.client.Storage;
import dev.decant.client.Table;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = "Check a backup, and create its tables as they were. Run it again to go on where it stopped.",
        footer = """

                Examples:
                  decant restore /backups/2027-01-05 --check
                  decant restore /backups/2027-01-05 --table reviews --as reviews-restored""")
public final class RestoreVerb implements Callable<Void> {
    /**
     * So many parts of a saved table are in a new one. That is known by the storage that it was created with, whose id,
     * unlike a table's, no other cluster has.
     */
    private record Progress(String table, String storage, int parts) {}

    private record Result(int tables, DocumentCounter.Total copied) {}

    @Mixin
    private BackupOptions options;

    @Option(names = "--as", paramLabel = "TABLE", description = "With --table: restore it under this name.")
    private String newName;

    @Option(
            names = "--progress",
            paramLabel = "FILE",
            description = "Where to note how far it has come (default: in FOLDER).")
    private Path progressFile;

    @Option(names = "--check", description = "Only check the backup. Needs no cluster.")
    private boolean onlyCheck;

    @Mixin
    private ProgressWatcher watch;

    @Mixin
    private ChangeSession change;

    @SuppressWarnings("NullAway.Init") // opened first thing in the run
    private BackupFolder backup;

    @SuppressWarnings("NullAway.Init") // likewise
    private ChecksummedLog<Progress> log;

    @Override
    public Void call() throws IOException {
        DocumentCounter tally = options.newTally();
        List<SavedTable> tables = checkedTables();
        if (onlyCheck) {
            change.show(tables, all -> "Found no damage in " + Units.count(all.size(), "table") + ".");
        } else {
            restore(tables, progressFile == null ? options.folder.resolve("restores") : progressFile, tally);
        }
        return null;
    }

    private void restore(List<SavedTable> tables, Path progress, DocumentCounter tally) throws IOException {
        log = new ChecksummedLog<>(progress, Progress.class);
        Map<String, Progress> byStorage = new HashMap<>();
        log.records().forEach(it -> byStorage.put(it.storage(), it));
        Map<SavedTable, Progress> begun = new LinkedHashMap<>();
        tables.forEach(table -> earlierProgress(table, byStorage).ifPresent(it -> begun.put(table, it)));
        if (!change.proceedsTo("restore " + Units.count(tables.size(), "table") + " from "
                + backup.header().began())) {
            return;
        }
        // A table that was created and could not be noted would be refused as somebody else's.
        Files.write(progress, new byte[0], CREATE, APPEND);
        // All are ordered first, as each creation waits for every site.
        for (SavedTable table : tables) {
            if (!begun.containsKey(table)) {
                begun.put(table, create(table));
            }
        }
        for (SavedTable table : tables) {
            fill(table, requireNonNull(begun.get(table)), tally);
        }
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
        backup = new BackupFolder(options.folder);
        if (backup.header() == null) {
            throw ExitCode.REFUSED.because(options.folder + " holds no backup");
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
    private Optional<Progress> earlierProgress(SavedTable saved, Map<String, Progress> byStorage) {
        return TableVerbs.find(change, nameOf(saved))
                .execute()
                .map(table -> table.storages().stream()
                        .map(storage -> byStorage.get(storage.id()))
                        .filter(it -> it != null && it.table().equals(keyOf(saved)))
                        .findFirst()
                        .orElseThrow(() -> ExitCode.REFUSED.because(
                                "table " + table.name() + " exists. Delete it, or give --table and --as")));
    }

    private Progress create(SavedTable saved) throws IOException {
        Table table = change.client()
                .tables()
                .create(nameOf(saved), saved.shape().placement(), saved.shape().shards())
                .execute();
        var progress = new Progress(keyOf(saved), table.storages().get(0).id(), 0);
        log.append(progress);
        return progress;
    }

    private void fill(SavedTable saved, Progress from, DocumentCounter tally) throws IOException {
        Table table = TableVerbs.awaitReady(change, watch, nameOf(saved));
        if (table.storages().stream().map(Storage::id).noneMatch(from.storage()::equals)) {
            throw ExitCode.FAILED.because(
                    table.name() + " was replaced or moved during the restore. Delete it, and run this again");
        }
        var writer = new Import(change, entry -> Op.restore(table.name(), entry).onlyIn(table.id()), tally);
        List<Part> parts = backup.partsOf(saved);
        for (int done = from.parts(); done < parts.size(); done++) {
            try (BufferedReader lines = backup.open(parts.get(done))) {
                writer.run(JsonLines.exact(lines));
            }
            log.append(new Progress(from.table(), from.storage(), done + 1));
        }
    }

    private String nameOf(SavedTable saved) {
        return newName == null ? saved.name() : newName;
    }

    /** One file of progress may serve several backups of a table. */
    private String keyOf(SavedTable saved) {
        return saved.name() + " " + backup.header().began();
    }
}
