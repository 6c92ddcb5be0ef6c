package dev.decant.cli.verb;

import dev.decant.cli.file.DocumentSource;
import dev.decant.cli.file.DocumentSource.Format;
import dev.decant.cli.file.DocumentSource.Line;
import dev.decant.cli.file.Rejects;
import dev.decant.cli.file.RepeatedKeys;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.cli.verb.DocumentCounter.Total;
import dev.decant.client.Op;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Store the documents of a JSON or CSV file. Harmless to repeat.")
final class ImportVerb implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
    private String table;

    @Parameters(
            index = "1",
            paramLabel = "FILE",
            defaultValue = "-",
            description =
                    "JSON objects, an array of them, or CSV with a header; or gzip of one (default: standard input).")
    private Path file;

    @Option(
            names = "--key",
            paramLabel = "FIELD",
            description = "Each record is a document, with its key in this field or at this JSON pointer."
                    + " Without it, each is {\"key\", \"doc\"}, as in an export.")
    private @Nullable String key;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "json or csv (default: by the file's name, or else json).")
    private @Nullable Format format;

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

    private record Imported(long documents, long bytes, double seconds, long repeatedKeys, long rejected) {}

    @Override
    public Integer call() throws IOException {
        String id = change.client().tables().get(table).execute().id();
        var keys = new RepeatedKeys();
        var tally = new DocumentCounter();
        try (Rejects rejects = rejectsFile == null
                        ? null
                        : new Rejects(rejectsFile, file, change.isDryRun(), change.terminal()::note);
                DocumentSource source = DocumentSource.open(file, format, key, rejects)) {
            if (change.isDryRun()) {
                for (Line line = source.next(); line != null; line = source.next()) {
                    keys.add(line);
                }
            } else {
                new Import(
                                change,
                                it -> Op.putExported(table, it.key(), it.json()).onlyIn(id),
                                tally)
                        .run(source, keys::add);
            }
            long rejected = rejects == null ? 0 : rejects.finish();
            report(keys, tally.total(), rejected);
            return (rejected == 0 ? ExitCode.OK : ExitCode.FAILED).code();
        }
    }

    private void report(RepeatedKeys keys, Total sent, long rejected) {
        keys.notes().forEach(change.terminal()::note);
        String bad = Units.count(rejected, "bad record");
        if (change.proceedsTo("import " + Units.count(keys.distinct(), "document") + " into " + table
                + (rejected == 0 ? "" : ", and reject " + bad))) {
            change.show(
                    new Imported(keys.distinct(), sent.bytes(), sent.seconds(), keys.repeats(), rejected),
                    done -> "Imported " + new Total(done.documents(), done.bytes(), done.seconds())
                            + (rejected == 0 ? "." : ", and put " + bad + " in " + rejectsFile + "."));
        }
    }
}
