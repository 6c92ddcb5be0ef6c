package dev.decant.cli.verb;

import dev.decant.cli.file.DocumentSource;
import dev.decant.cli.file.DocumentSource.Line;
import dev.decant.cli.file.Rejects;
import dev.decant.cli.file.RepeatedKeys;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.cli.verb.DocumentCounter.Total;
import dev.decant.client.Document;
import dev.decant.client.Op;
import dev.decant.client.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "import", description = "Store the documents of a JSON or CSV file. Harmless to repeat.")
final class ImportVerb implements Callable<Integer> {
    @Mixin
    private RecordOptions records;

    @Mixin
    private PartOption part;

    // Fills a table beside its clients. Off, since it changes no document that is there, and a table that has collected
    // its
    // deletions refuses it. Turn it on for a live migration. Journal 4540.
    @Option(
            names = "--if-absent",
            description = "Replace no document or deletion that is there, or that a client writes meanwhile.")
    private boolean ifAbsent;

    /**
     * Gets a large file in despite a few bad records. Off, since a wrong --key or format would then go through all of
     * the file. Turn it on for files from elsewhere. Journal 1430.
     */
    @Option(
            names = "--rejects",
            paramLabel = "FILE",
            description = "Put bad records there and go on. Exits with 1 if there were any.")
    private @Nullable Path rejectsFile;

    @Mixin
    private ChangeSession change;

    /** @param skipped those of the documents whose keys had another document or a deletion */
    private record Imported(
            long documents, long bytes, double seconds, long repeatedKeys, long rejected, long skipped) {}

    @Override
    public Integer call() throws IOException {
        Table table = change.client().tables().get(records.table).execute();
        var keys = new RepeatedKeys();
        var tally = new DocumentCounter();
        var writer = new Import(change, it -> opFor(it).onlyIn(table.id()), tally);
        try (Rejects rejects = rejectsFile == null
                        ? null
                        : new Rejects(rejectsFile, records.file, change.isDryRun(), change.terminal()::note);
                DocumentSource source = records.open(table, part, rejects)) {
            if (change.isDryRun()) {
                for (Line line = source.next(); line != null; line = source.next()) {
                    keys.add(line);
                }
            } else {
                (ifAbsent ? writer.keepingFirstOfAKey() : writer).run(source, keys::add);
            }
            long rejected = rejects == null ? 0 : rejects.finish();
            report(keys, tally.total(), rejected, writer.skipped());
            return (rejected == 0 ? ExitCode.OK : ExitCode.FAILED).code();
        }
    }

    private Op opFor(Document document) {
        return ifAbsent
                ? Op.backfillExported(records.table, document.key(), document.json())
                : Op.putExported(records.table, document.key(), document.json());
    }

    private void report(RepeatedKeys keys, Total sent, long rejected, long skipped) {
        keys.notes(ifAbsent).forEach(change.terminal()::note);
        String bad = Units.count(rejected, "bad record");
        if (change.proceedsTo("import " + Units.count(keys.distinct(), "document") + " into " + records.table
                + (ifAbsent ? " where absent" : "") + (rejected == 0 ? "" : ", and reject " + bad))) {
            change.show(
                    new Imported(keys.distinct(), sent.bytes(), sent.seconds(), keys.repeats(), rejected, skipped),
                    done -> "Imported " + new Total(done.documents(), done.bytes(), done.seconds())
                            + (rejected == 0 ? "." : ", and put " + bad + " in " + rejectsFile + ".")
                            + (skipped == 0
                                    ? ""
                                    : " The table kept what it had in place of " + Units.count(skipped, "record")
                                            + "."));
        }
    }
}
