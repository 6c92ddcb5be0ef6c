package dev.decant.cli.verb;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.decant.cli.file.DocumentSource;
import dev.decant.cli.file.DocumentSource.Line;
import dev.decant.cli.file.JsonDigest;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.client.Document;
import dev.decant.client.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Keeps the file's keys in memory, each with a digest of its document, and then scans the table once. */
@Command(
        name = "diff",
        description = "List the keys that a table is missing, has extra, or has with other JSON than a file."
                + " Exits with 1 if there are any.")
final class DiffVerb implements Callable<Integer> {
    private static final int BYTES_BESIDE_A_KEY = 130;

    @Mixin
    private RecordOptions records;

    @Mixin
    private PartOption part;

    @Mixin
    private CommandSession session;

    private long room = Runtime.getRuntime().maxMemory() / 2;
    private long equal;

    /** For each key whose records differ, the first. An import with {@code --if-absent} stores that one. */
    private final Map<String, JsonDigest> firstOfRepeated = new HashMap<>();

    private long withFirstRecord;

    private record Differences(List<String> missing, List<String> extra, List<String> different, long equal) {}

    @Override
    public Integer call() throws IOException {
        Table table = session.client().tables().get(records.table).execute();
        Differences found = compare(table, read(table));
        if (session.terminal().isJson()) {
            session.show(found, Object::toString);
        } else {
            print("missing", found.missing);
            print("extra", found.extra);
            print("different", found.different);
        }
        session.terminal()
                .note("%s equal, %d missing, %d extra and %d different."
                        .formatted(
                                Units.count(found.equal, "document"),
                                found.missing.size(),
                                found.extra.size(),
                                found.different.size()));
        if (withFirstRecord > 0) {
            session.terminal()
                    .note(
                            ("The file repeats %s of the different keys. The table has their first records, as after an import with"
                                            + " --if-absent, and this compares their last.")
                                    .formatted(withFirstRecord));
        }
        boolean isSame = found.missing.isEmpty() && found.extra.isEmpty() && found.different.isEmpty();
        return (isSame ? ExitCode.OK : ExitCode.FAILED).code();
    }

    /** The last record of a key counts, as in a plain import. */
    private Map<String, JsonDigest> read(Table table) throws IOException {
        Map<String, JsonDigest> expected = new HashMap<>();
        try (DocumentSource source = records.open(table, part, null)) {
            for (Line line = source.next(); line != null; line = source.next()) {
                String key = requireNonNull(line.document().key());
                JsonDigest digest = JsonDigest.of(line.document().json());
                JsonDigest earlier = expected.put(key, digest);
                if (earlier == null || (!earlier.equals(digest) && firstOfRepeated.putIfAbsent(key, earlier) == null)) {
                    makeRoomFor(key);
                }
            }
        }
        return expected;
    }

    private Differences compare(Table table, Map<String, JsonDigest> unseen) throws IOException {
        List<String> extra = new ArrayList<>();
        List<String> different = new ArrayList<>();
        var tally = new DocumentCounter();
        new Export(part.of(session.client().documents(table.name(), table.id())::scan), Export.START, tally)
                .forEachPage(page -> {
                    for (Document document : page) {
                        String key = requireNonNull(document.key());
                        JsonDigest expected = unseen.remove(key);
                        if (expected == null) {
                            makeRoomFor(key);
                            extra.add(key);
                        } else if (expected.equals(JsonDigest.of(document.json()))) {
                            equal++;
                        } else {
                            different.add(key);
                            withFirstRecord += JsonDigest.of(document.json()).equals(firstOfRepeated.get(key)) ? 1 : 0;
                        }
                    }
                    session.terminal().progress("comparing", tally.total().toString());
                });
        List<String> missing = new ArrayList<>(unseen.keySet());
        List.of(missing, extra, different).forEach(Collections::sort);
        return new Differences(missing, extra, different, equal);
    }

    private void makeRoomFor(String key) {
        room -= BYTES_BESIDE_A_KEY + (long) Character.BYTES * key.length();
        if (room < 0) {
            throw ExitCode.USAGE.because("the keys do not fit in memory. Compare fewer at a time, with --part I/K");
        }
    }

    /** A key that could pass for another line, or for another key, is shown as a JSON string. */
    private void print(String kind, List<String> keys) {
        for (String key : keys) {
            boolean isPlain = key.equals(key.strip())
                    && !key.startsWith("\"")
                    && key.chars().noneMatch(Character::isISOControl);
            session.terminal().print(kind + " " + (isPlain ? key : TextNode.valueOf(key)));
        }
    }
}
