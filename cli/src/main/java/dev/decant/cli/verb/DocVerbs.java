package dev.decant.cli.verb;

import static dev.decant.cli.verb.ChangeSession.refuseIf;

import dev.decant.cli.file.InputFile;
import dev.decant.cli.file.LocalPath;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.client.Document;
import dev.decant.client.Documents;
import dev.decant.client.KeyOrder;
import dev.decant.client.Table;
import dev.decant.client.Tables;
import dev.decant.client.WriteOptions;
import dev.decant.protocol.rounds.Change;
import dev.decant.server.api.RequestRules;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "doc",
        subcommands = {ImportVerb.class, DiffVerb.class},
        description = "Read, write, import, export and compare documents.",
        footer = """

                Examples:
                  decant doc put reviews r1 '{"stars": 5}'
                  decant doc patch reviews r1 '{"state": "approved"}'
                  decant doc get reviews r1
                  decant doc list reviews p7/ --order desc --limit 20
                  decant doc import reviews reviews.jsonl --key id
                  decant doc import reviews shop.csv.gz --key sku --rejects bad.csv
                  decant doc import reviews old.jsonl --key '{product}/{time}' --if-absent --part 3/8
                  decant doc diff reviews old.jsonl --key '{product}/{time}'
                  decant doc export reviews reviews.jsonl.gz
                  decant doc export reviews --deleted | decant doc import restored""")
public final class DocVerbs {
    /** Names one document. */
    static class Which {
        @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
        private String table;

        @Parameters(index = "1", paramLabel = "KEY", description = "Up to 1,024 bytes of UTF-8.")
        String key;

        /** By id, so that a write that arrives late cannot land in the next table of the name. */
        Documents forWriting(CommandSession session) {
            return session.client()
                    .documents(
                            table,
                            session.client().tables().get(table).execute().id());
        }

        @Override
        public String toString() {
            return key + " in " + table;
        }
    }

    /** What the document must be for a write to apply. */
    static final class Expected {
        @Option(
                names = "--if-match",
                paramLabel = "VERSION",
                description = "Only if the document has this version, or any for '*'. Send it to the table's home.")
        private @Nullable String version;

        WriteOptions options() {
            return new WriteOptions(version, false, null);
        }
    }

    /** Names one document, and gives a text for it. */
    static final class WithBody extends Which {
        @Parameters(
                index = "2",
                paramLabel = "JSON",
                arity = "0..1",
                description = "A JSON object, or @FILE (default: standard input).")
        private @Nullable String json;

        String read() throws IOException {
            String source = json == null || json.equals("-") ? "@-" : json;
            return source.startsWith("@") ? InputFile.read(LocalPath.parse(source.substring(1))) : source;
        }
    }

    private record Written(String key, String version) {}

    @Command(description = "Print a document as it was stored; with --json, with its key and version.")
    void get(
            @Mixin Which which,
            @Option(
                            names = "--at-least",
                            paramLabel = "VERSION",
                            description = "Wait until this site has that write, or a later one.")
                    @Nullable
                    String atLeast,
            @Option(
                            names = "--wait",
                            paramLabel = "DURATION",
                            description = "With --at-least: for how long (default 1s, at most 30s).")
                    @Nullable
                    Duration wait,
            @Mixin CommandSession session) {
        if (wait != null && atLeast == null) {
            throw ExitCode.USAGE.because("--wait needs --at-least");
        }
        Documents documents = session.client().documents(which.table);
        Document document = (atLeast == null
                        ? documents.get(which.key)
                        : documents.getAtLeast(which.key, atLeast, wait == null ? Duration.ofSeconds(1) : wait))
                .execute()
                .orElseThrow(() -> ExitCode.REFUSED.because("there is no document " + which));
        // Through an entry, which puts it on one line.
        session.show(Document.parse(document.toEntry()), entry -> document.json());
    }

    @Command(description = "Store a document, and print its version.")
    void put(
            @Mixin WithBody which,
            @Mixin Expected expected,
            @Option(
                            names = "--if-absent",
                            description = "Only if there is no such document. Send it to the table's home.")
                    boolean ifAbsent,
            @Option(names = "--ttl", paramLabel = "DURATION", description = "Delete it after so long (default: never).")
                    Duration ttl,
            @Mixin ChangeSession change)
            throws IOException {
        Documents documents = which.forWriting(change);
        String text = which.read();
        var options = new WriteOptions(expected.version, ifAbsent, ttl);
        if (change.isDryRun()) {
            change.rehearse(() -> checkWrite(change, Change.Kind.PUT, documents, which, text, options));
            change.proceedsTo((documents.get(which.key).execute().isPresent() ? "replace " : "add ") + which);
        } else {
            change.show(
                    new Written(
                            which.key, documents.put(which.key, text, options).execute()),
                    Written::version);
        }
    }

    @Command(description = "Merge an object into a document, and print its version. A null removes its field.")
    void patch(@Mixin WithBody which, @Mixin Expected expected, @Mixin ChangeSession change) throws IOException {
        Documents documents = which.forWriting(change);
        String text = which.read();
        change.rehearse(() -> checkWrite(change, Change.Kind.PATCH, documents, which, text, expected.options()));
        if (change.proceedsTo("patch " + which)) {
            change.show(
                    new Written(
                            which.key,
                            documents.patch(which.key, text, expected.options()).execute()),
                    Written::version);
        }
    }

    @Command(description = "Delete a document, and print the version of the deletion.")
    void delete(@Mixin Which which, @Mixin Expected expected, @Mixin ChangeSession.Destructive change) {
        Documents documents = which.forWriting(change);
        change.rehearse(() -> checkWrite(change, Change.Kind.DELETE, documents, which, null, expected.options()));
        if (change.proceedsTo("delete " + which)) {
            change.show(
                    new Written(
                            which.key,
                            documents.delete(which.key, expected.options()).execute()),
                    Written::version);
        }
    }

    @Command(
            aliases = "ls",
            description = "Print the documents whose keys have a prefix, in order, as {\"key\", \"version\", \"doc\"}.")
    void list(
            @Parameters(index = "0", paramLabel = "TABLE", description = "One that was created with --key-separator.")
                    String table,
            @Parameters(index = "1", paramLabel = "PREFIX", description = "It must contain the separator.")
                    String prefix,
            @Option(
                            names = "--order",
                            paramLabel = "ORDER",
                            defaultValue = "asc",
                            description = "asc (default) or desc.")
                    KeyOrder order,
            @Option(names = "--after", paramLabel = "KEY", description = "Begin beyond this whole key.") @Nullable
                    String after,
            @Mixin LimitOption limit,
            @Mixin CommandSession session) {
        limit.forEach(
                session.client().documents(table).list(prefix, order, after),
                session.terminal(),
                document -> session.terminal().print(document.toEntry()));
    }

    @Command(aliases = "scan", description = "Write every document as {\"key\", \"version\", \"doc\"}.")
    void export(
            @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.") String table,
            @Parameters(
                            index = "1",
                            paramLabel = "FILE",
                            defaultValue = "-",
                            description =
                                    "JSON Lines, or an array for .json, and gzip for .gz. It appears only once complete (default: standard output).")
                    Path file,
            // Gets a deleted table's documents back. Off, so that none is read by accident. Turn it on after a deletion
            // by mistake. Not measured; journal 0250.
            @Option(names = "--deleted", description = "Read a deleted table of this name, while it is retained.")
                    boolean deleted,
            // Reads a deleted table whose mirror is dead. Off, since it lacks any write that only the mirror still has.
            // Turn it on if that ring is gone for good. Not measured; journal 1413.
            @Option(
                            names = "--primary-only",
                            description =
                                    "With --deleted: do without a dead mirror, and any write that only it still has.")
                    boolean primaryOnly,
            @Option(
                            names = "--id",
                            paramLabel = "ID",
                            description = "Only the table with this id. See: decant table deleted.")
                    String id,
            @Mixin PartOption part,
            @Mixin CommandSession session)
            throws IOException {
        if (primaryOnly && !deleted) {
            throw ExitCode.USAGE.because("--primary-only needs --deleted");
        }
        Documents documents = session.client().documents(table, id == null ? idOf(session, table, deleted) : id);
        var tally = new DocumentCounter();
        if (primaryOnly) {
            session.terminal()
                    .note("The mirror is not read, so this lacks any write that the primary has lost with its disks.");
        }
        var export = new Export(
                part.of(
                        primaryOnly
                                ? documents::scanDeletedPrimary
                                : deleted ? documents::scanDeleted : documents::scan),
                Export.START,
                tally);
        if (LocalPath.isStandardStream(file)) {
            export.to(session.terminal()::print);
            session.terminal().note("Exported " + tally.total() + ".");
        } else {
            export.to(file, session.terminal());
            session.show(tally.total(), done -> "Exported " + done + ".");
        }
    }

    private static void checkWrite(
            CommandSession session,
            Change.Kind kind,
            Documents documents,
            Which which,
            @Nullable String text,
            WriteOptions options) {
        String expected = options.version();
        RequestRules.write(kind, which.key, text, expected, options.onlyIfAbsent(), options.ttl());
        if (expected != null || options.onlyIfAbsent()) {
            String home = session.client().tables().get(which.table).execute().home();
            refuseIf(
                    !home.equals(Table.ANY_HOME)
                            && !home.equals(session.client().sites().execute().site()),
                    "only site " + home + " decides the conditions of " + which.table);
        }
        Optional<String> found = documents.get(which.key).execute().map(Document::version);
        if (found.isEmpty()) {
            refuseIf(expected != null || kind == Change.Kind.PATCH, "there is no document " + which);
        } else {
            refuseIf(options.onlyIfAbsent(), "there is a document " + which + " already");
            refuseIf(
                    expected != null && !expected.equals("*") && !expected.equals(found.get()),
                    which + " has another version, " + found.get());
        }
    }

    private static String idOf(CommandSession session, String table, boolean deleted) {
        Tables tables = session.client().tables();
        if (!deleted) {
            return tables.get(table).execute().id();
        }
        List<Tables.Deleted> retained = tables.listDeleted(table).execute();
        if (retained.isEmpty()) {
            throw ExitCode.REFUSED.because("no deleted table " + table + " is retained");
        }
        if (retained.size() > 1) {
            throw ExitCode.USAGE.because(
                    "several deleted tables had that name, so give --id. See: decant table deleted " + table);
        }
        return retained.get(0).id();
    }
}
