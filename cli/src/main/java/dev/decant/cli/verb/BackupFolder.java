package dev.decant.cli.verb;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.decant.cli.file.DocumentSource;
import dev.decant.cli.file.PartialFile;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.client.Document;
import dev.decant.client.Shape;
import dev.decant.client.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** A backup on disk: parts of tables, each named by its checksum, and a manifest that lists them. See docs/backups.md. */
final class BackupFolder {
    private static final int FORMAT = 1;

    /**
     * @param cluster null in a backup of 0.5.0 or before
     * @param selection which tables were asked for, in words
     */
    record Header(
            int format,
            @Nullable String cluster,
            String site,
            String began,
            String selection,
            List<SavedTable> tables) {}

    record SavedTable(
            String name,
            String id,
            Shape shape,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String keySeparator) {}

    /** @param cursors where the table's export goes on after this part */
    record Part(String table, String sha256, List<String> cursors) {}

    /** A line of the manifest, which has just one of these. */
    private record Entry(
            @Nullable Header header,
            @Nullable Part part,
            @Nullable String leftOut) {}

    private final Path folder;
    private final ChecksummedLog<Entry> manifest;
    private final Map<String, List<Part>> parts = new HashMap<>();
    private final Set<String> leftOut = new HashSet<>();
    private Header header;

    BackupFolder(Path folder) throws IOException {
        this.folder = folder;
        manifest = new ChecksummedLog<>(folder.resolve("manifest"), Entry.class);
        manifest.records().forEach(this::take);
        if (header != null && header.format() != FORMAT) {
            throw ExitCode.REFUSED.because(
                    folder + " has format " + header.format() + ", which this version cannot read");
        }
    }

    /** Null until it has begun. */
    Header header() {
        return header;
    }

    List<SavedTable> tables() {
        return header.tables().stream()
                .filter(it -> !leftOut.contains(it.name()))
                .toList();
    }

    List<Part> partsOf(SavedTable table) {
        return parts.getOrDefault(table.name(), List.of());
    }

    List<String> cursorsOf(SavedTable table) {
        List<Part> saved = partsOf(table);
        return saved.isEmpty() ? Export.START : saved.get(saved.size() - 1).cursors();
    }

    boolean isWhole(SavedTable table) {
        return cursorsOf(table).stream().allMatch(Objects::isNull);
    }

    void begin(Status source, String began, String selection, List<SavedTable> tables) throws IOException {
        Files.createDirectories(folder);
        append(new Entry(new Header(FORMAT, source.cluster(), source.site(), began, selection, tables), null, null));
    }

    /** The file and its name are on disk before the manifest speaks of it. */
    void add(SavedTable table, byte[] gzipped, List<String> cursors) throws IOException {
        Part part = new Part(table.name(), ChecksummedLog.sha256(gzipped), cursors);
        try (var out = new PartialFile(fileOf(part))) {
            out.write(gzipped);
            out.finish();
        }
        append(new Entry(null, part, null));
    }

    void leaveOut(SavedTable table) throws IOException {
        append(new Entry(null, null, table.name()));
    }

    /** Reads every part that these tables have so far. */
    void verify(List<SavedTable> tables) throws IOException {
        for (SavedTable table : tables) {
            for (Part part : partsOf(table)) {
                bytesOf(part);
            }
        }
    }

    /** Shows every document of these parts, as an exact scan gave it. */
    void forEach(List<Part> wanted, Consumer<Document> visitor) throws IOException {
        for (Part part : wanted) {
            try (InputStream text = open(part)) {
                DocumentSource lines = DocumentSource.ofBackup(text);
                for (DocumentSource.Line line = lines.next(); line != null; line = lines.next()) {
                    visitor.accept(line.document());
                }
            }
        }
    }

    InputStream open(Part part) throws IOException {
        return new GZIPInputStream(new ByteArrayInputStream(bytesOf(part)));
    }

    private byte[] bytesOf(Part part) throws IOException {
        Path file = fileOf(part);
        byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        if (!ChecksummedLog.sha256(bytes).equals(part.sha256())) {
            throw ExitCode.REFUSED.because(file + ", a part of table " + part.table() + ", is damaged or missing");
        }
        return bytes;
    }

    private Path fileOf(Part part) {
        return folder.resolve(part.sha256() + ".jsonl.gz");
    }

    private void append(Entry entry) throws IOException {
        manifest.append(entry);
        take(entry);
    }

    private void take(Entry entry) {
        if (entry.header() != null) {
            header = entry.header();
        } else if (entry.part() != null) {
            parts.computeIfAbsent(entry.part().table(), table -> new ArrayList<>())
                    .add(entry.part());
        } else {
            leftOut.add(entry.leftOut());
        }
    }
}
