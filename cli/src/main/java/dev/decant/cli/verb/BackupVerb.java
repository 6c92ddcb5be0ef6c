package dev.decant.cli.verb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.cli.verb.BackupFolder.Header;
import dev.decant.cli.verb.BackupFolder.SavedTable;
import dev.decant.client.DecantException.Refused;
import dev.decant.client.DecantException.Unanswered;
import dev.decant.client.Shape;
import dev.decant.client.Status;
import dev.decant.client.Table;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.GZIPOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description =
                "Back tables up to a bucket, or save them to a new folder. Run that again to go on where it stopped.",
        footer = """

                Examples:
                  decant backup schedule hourly --bucket main
                  decant backup /backups/2027-01-05
                  decant backup /backups/reviews --prefix reviews: --rate 50MB/s""")
public final class BackupVerb extends BucketBackupVerbs implements Callable<Void> {
    /** Before compression. With a page more, it bounds both the memory and what an interruption costs. */
    private static final int PART_BYTES = 8 << 20;

    private static final Duration READY_WITHIN = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(250);

    private record Result(int tables, String site, String began, DocumentCounter.Total copied) {}

    /** Optional only for the sake of the verbs that take none. */
    @Parameters(paramLabel = "FOLDER", arity = "0..1", description = "The backup's folder.")
    private Path folder;

    @Mixin
    private BackupOptions options;

    /**
     * Lets a backup end whose table was deleted meanwhile. Off, so that none lacks a table unnoticed. Turn it on once
     * the deletion is known to be meant. Not measured; journal 0252 has the backup, but not this flag.
     */
    @Option(names = "--skip-deleted", description = "Leave out a table that is deleted before it has been saved.")
    private boolean skipDeleted;

    @Mixin
    private CommandSession session;

    @Override
    public Void call() throws IOException {
        if (folder == null) {
            throw ExitCode.USAGE.because("give a FOLDER, or a verb. See: decant backup --help");
        }
        if (folder.toString().equals("list") || folder.toString().equals("ls")) {
            // Every other noun has these verbs, and a slip would save all tables.
            throw ExitCode.USAGE.because(
                    "see: decant backup schedules, or decant backup points. For a folder of that name give ./"
                            + folder);
        }
        DocumentCounter tally = options.newTally();
        BackupFolder backup = beginOrResume();
        saveAllThatAnswer(backup, tally);
        Header header = backup.header();
        session.show(
                new Result(backup.tables().size(), header.site(), header.began(), tally.total()),
                it -> "%s holds %s, with every write that %s acknowledged before %s. This run copied %s."
                        .formatted(folder, Units.count(it.tables(), "table"), it.site(), it.began(), it.copied()));
        return null;
    }

    /** Only within one site is a scan sure to show every earlier write, so a backup stays in the one where it began. */
    private BackupFolder beginOrResume() throws IOException {
        String selection = options.selection();
        var backup = new BackupFolder(folder);
        Status source = session.client().status().execute();
        Header header = backup.header();
        if (header == null) {
            String began = Instant.now().toString();
            backup.begin(source, began, selection, selectedTables());
        } else if (header.cluster() != null && !header.cluster().equals(source.cluster())) {
            // Sites and tables of two clusters may have the same names and ids.
            throw ExitCode.REFUSED.because(
                    "%s is a backup of cluster %s, and this server %s. Ask another, or use a new folder"
                            .formatted(
                                    folder,
                                    header.cluster(),
                                    source.cluster() == null
                                            ? "is too old to name its own"
                                            : "is of " + source.cluster()));
        } else if (!header.site().equals(source.site()) || !header.selection().equals(selection)) {
            throw ExitCode.REFUSED.because("%s is a backup of %s in %s. Ask for that, or use a new folder"
                    .formatted(folder, header.selection(), header.site()));
        } else if (backup.tables().stream().allMatch(backup::isWhole)) {
            // A nightly job that reuses its folder must not be told that it has saved today's data.
            throw ExitCode.REFUSED.because(
                    "%s is a finished backup from %s. Use a new folder".formatted(folder, header.began()));
        } else {
            backup.verify(backup.tables());
        }
        return backup;
    }

    private List<SavedTable> selectedTables() {
        List<Table> listed =
                session.client().tables().list(options.table == null ? options.prefix : options.table).stream()
                        .filter(it -> options.selects(it.name()) && !it.neverServed() && !it.restoring())
                        .toList();
        long deadline = System.nanoTime() + READY_WITHIN.toNanos();
        List<SavedTable> tables = listed.stream()
                .map(it -> new SavedTable(it.name(), it.id(), awaitShape(it, deadline), it.keySeparator()))
                .toList();
        if (tables.isEmpty()) {
            throw ExitCode.REFUSED.because("found nothing to save in " + options.selection());
        }
        return tables;
    }

    /**
     * A table without a primary may have documents, if its site has forgotten that it was ready. So it is saved like any
     * other, and if it is not ready in time its scan fails. The latest creation is the one that will be promoted.
     */
    private Shape awaitShape(Table listed, long deadline) {
        Optional<Table> now = Optional.of(listed);
        while (now.isPresent() && now.get().primary() == null && System.nanoTime() < deadline) {
            session.terminal().progress("waiting", listed.name() + " to be ready");
            LockSupport.parkNanos(POLL.toNanos());
            now = TableVerbs.find(session, listed.name())
                    .execute()
                    .filter(it -> it.id().equals(listed.id()));
        }
        return now.map(Table::primary).orElseGet(() -> listed.storages().get(0)).shape();
    }

    /** A table may never answer again. The others of its placement may be as slow to fail, so they come last. */
    private void saveAllThatAnswer(BackupFolder backup, DocumentCounter tally) throws IOException {
        List<String> silent = new ArrayList<>();
        Set<String> doubtful = new HashSet<>();
        List<SavedTable> last = new ArrayList<>();
        for (SavedTable table : backup.tables()) {
            if (doubtful.contains(table.shape().placement())) {
                last.add(table);
            } else if (!saveIfItAnswers(table, backup, tally)) {
                silent.add(table.name());
                doubtful.add(table.shape().placement());
            }
        }
        for (SavedTable table : last) {
            if (!saveIfItAnswers(table, backup, tally)) {
                silent.add(table.name());
            }
        }
        if (!silent.isEmpty()) {
            throw ExitCode.UNREACHABLE.because(
                    "%s did not answer, %s first. Run this again for the rest. All others are saved, and can be restored with --table or --prefix"
                            .formatted(Units.count(silent.size(), "table"), silent.get(0)));
        }
    }

    private boolean saveIfItAnswers(SavedTable table, BackupFolder backup, DocumentCounter tally) throws IOException {
        try {
            if (!backup.isWhole(table)) {
                saveUnlessDeleted(table, backup, tally);
            }
            return true;
        } catch (CompletionException failure) {
            if (!(failure.getCause() instanceof Unanswered unanswered)) {
                throw failure;
            }
            session.terminal().note("Could not save " + table.name() + ": " + unanswered.getMessage());
            // This fails if it is the site that is silent.
            TableVerbs.find(session, table.name()).execute();
            return false;
        }
    }

    private void saveUnlessDeleted(SavedTable table, BackupFolder backup, DocumentCounter tally) throws IOException {
        try {
            save(table, backup, tally);
        } catch (CompletionException failure) {
            if (!(failure.getCause() instanceof Refused refused
                    && refused.code().equals("table-not-found"))) {
                throw failure;
            }
            if (!skipDeleted) {
                throw ExitCode.FAILED.because(
                        table.name() + " has been deleted. To finish without it, add --skip-deleted");
            }
            session.terminal().note("Left out " + table.name() + ", which has been deleted.");
            backup.leaveOut(table);
        }
    }

    private void save(SavedTable table, BackupFolder backup, DocumentCounter tally) throws IOException {
        var export = new Export(
                session.client().documents(table.name(), table.id())::scanExact, backup.cursorsOf(table), tally);
        var part = new ByteArrayOutputStream();
        export.to(lines -> {
            part.write((lines + "\n").getBytes(UTF_8));
            if (part.size() >= PART_BYTES) {
                backup.add(table, drain(part), export.cursors());
            }
            session.terminal().progress("saving", table.name() + ": " + tally.total());
        });
        backup.add(table, drain(part), export.cursors());
    }

    private static byte[] drain(ByteArrayOutputStream part) throws IOException {
        var gzipped = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(gzipped)) {
            part.writeTo(out);
        }
        part.reset();
        return gzipped.toByteArray();
    }
}
