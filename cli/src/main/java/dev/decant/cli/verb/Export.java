package dev.decant.cli.verb;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.decant.client.Document;
import dev.decant.client.Documents;
import dev.decant.client.Listing;
import dev.decant.client.Listing.Page;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Reads a table's segments side by side, each one page ahead of the writing. */
final class Export {
    private static final int SEGMENTS = 4;

    private final Session session;
    private final Documents documents;
    private final boolean deleted;
    private final Tally tally = new Tally();

    private interface Sink {
        void write(String lines) throws IOException;
    }

    private record Fetch(Listing<Document> segment, CompletableFuture<Page<Document>> page) {
        Fetch(Listing<Document> segment, String cursor) {
            this(segment, segment.page(cursor).async());
        }
    }

    /** By id, since the segments must all be of one table. */
    Export(Session session, String table, String id, boolean deleted) {
        this.session = session;
        this.documents = session.client().documents(table, id);
        this.deleted = deleted;
    }

    Tally.Total toStandardOutput() throws IOException {
        return run(session.terminal()::print);
    }

    /** Half an export looks just like a whole one, so the file gets its name only once all of it is on disk. */
    Tally.Total to(Path file) throws IOException {
        Path partial = file.resolveSibling(file.getFileName() + ".partial");
        try (var out = new FileOutputStream(partial.toFile())) {
            Tally.Total total = run(lines -> {
                out.write((lines + "\n").getBytes(StandardCharsets.UTF_8));
                session.terminal().progress("exporting", tally.total().toString());
            });
            out.getFD().sync();
            Files.move(partial, file, ATOMIC_MOVE);
            return total;
        } finally {
            session.terminal().endProgress();
            Files.deleteIfExists(partial);
        }
    }

    private Tally.Total run(Sink sink) throws IOException {
        Queue<Fetch> fetches = new ArrayDeque<>();
        for (int i = 0; i < SEGMENTS; i++) {
            fetches.add(new Fetch(
                    deleted ? documents.scanDeleted(i, SEGMENTS) : documents.scan(i, SEGMENTS), (String) null));
        }
        for (Fetch fetch = fetches.poll(); fetch != null; fetch = fetches.poll()) {
            Page<Document> page = fetch.page().join();
            if (page.cursor() != null) {
                fetches.add(new Fetch(fetch.segment(), page.cursor()));
            }
            if (!page.items().isEmpty()) {
                page.items().forEach(document -> tally.add(document.json()));
                sink.write(page.items().stream().map(Document::toEntry).collect(Collectors.joining("\n")));
            }
        }
        return tally.total();
    }
}
