package dev.decant.cli.verb;

import dev.decant.cli.file.ExportFile;
import dev.decant.cli.terminal.Terminal;
import dev.decant.client.Document;
import dev.decant.client.Listing;
import dev.decant.client.Listing.Page;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Reads a table's segments side by side, each one page ahead of the writing. */
final class Export {
    /** A cursor for each segment: empty at its start, and null at its end. */
    static final List<String> START = Collections.nCopies(4, "");

    private final Segments segments;
    private final List<String> cursors;
    private final DocumentCounter tally;

    /** They must all be of one table, so name it by its id. */
    interface Segments {
        Listing<Document> get(int segment, int segments);
    }

    interface Sink {
        void write(String lines) throws IOException;
    }

    interface PageReader {
        void read(List<Document> page) throws IOException;
    }

    private record Fetch(int segment, CompletableFuture<Page<Document>> page) {}

    Export(Segments segments, List<String> cursors, DocumentCounter tally) {
        this.segments = segments;
        this.cursors = new ArrayList<>(cursors);
        this.tally = tally;
    }

    /** Where an export would go on after all that the sink has been given. */
    List<String> cursors() {
        return new ArrayList<>(cursors);
    }

    void to(Path file, Terminal terminal) throws IOException {
        try (var out = new ExportFile(file)) {
            to(lines -> {
                out.write(lines);
                terminal.progress("exporting", tally.total().toString());
            });
            out.finish();
        } finally {
            terminal.endProgress();
        }
    }

    void to(Sink sink) throws IOException {
        forEachPage(page -> sink.write(page.stream().map(Document::toEntry).collect(Collectors.joining("\n"))));
    }

    /** It leaves out the empty ones. */
    void forEachPage(PageReader reader) throws IOException {
        Queue<Fetch> fetches = new ArrayDeque<>();
        for (int segment = 0; segment < cursors.size(); segment++) {
            fetchNext(segment, fetches);
        }
        for (Fetch fetch = fetches.poll(); fetch != null; fetch = fetches.poll()) {
            Page<Document> page = fetch.page().join();
            tally.keepToRate();
            cursors.set(fetch.segment(), page.cursor());
            fetchNext(fetch.segment(), fetches);
            if (!page.items().isEmpty()) {
                page.items().forEach(document -> tally.add(document.json()));
                reader.read(page.items());
            }
        }
    }

    private void fetchNext(int segment, Queue<Fetch> fetches) {
        String cursor = cursors.get(segment);
        if (cursor != null) {
            fetches.add(new Fetch(
                    segment, segments.get(segment, cursors.size()).page(cursor).async()));
        }
    }
}
