package dev.decant.server.api;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.documents.Documents;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route.Lane;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Scans. A cursor is one table's range of hashes. It names no storage, so it is good on any server through any move. */
public final class ScanRoutes implements RouteGroup {
    private final Documents documents;

    public ScanRoutes(Documents documents) {
        this.documents = documents;
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/tables/{table}/docs", Role.READER, this::scan)
                .withQuery(
                        "limit",
                        "cursor",
                        "segment",
                        "segments",
                        "deleted",
                        "primaryOnly",
                        "exact",
                        InputValidation.TABLE_ID)
                .in(Lane.MANY_DOCUMENTS);
    }

    private CompletableFuture<Reply> scan(ApiCall call) {
        int limit = InputValidation.limit(call);
        // Keeps each document's bytes. Off, since documents then come as strings, and not as JSON. Turn it on for a
        // backup. Not measured; journal 0252.
        boolean exact = InputValidation.flag(call, "exact");
        Cursors cursors = new Cursors("docs of " + call.table());
        HashRange segment = segmentOf(call);
        TableRef asked = InputValidation.table(call);
        Position start =
                cursors.open(call).map(text -> Position.parse(asked, text)).orElse(new Position(asked, segment, ""));
        if (call.query("segments").isPresent() && !start.liesIn(segment)) {
            throw Problem.invalid("invalid-cursor", "pass a cursor with the segment and segments that it came from");
        }
        return read(call, start, limit).thenApply(scanned -> {
            RowPage page = scanned.page();
            List<Row> rows = start.unseen(page);
            List<Row> shown = rows.subList(0, Math.min(limit, rows.size()));
            Position next = rows.size() > limit
                    ? start.after(scanned.table(), shown.get(limit - 1).key())
                    : new Position(scanned.table(), start.range().startingAt(page.end()), "");
            DocumentJsonWriter answer =
                    render(shown, exact, next.range().isEmpty() ? null : cursors.seal(next.toString()));
            return Reply.ok(answer.take());
        });
    }

    /** Whoever deleted a table took it from its readers, so only an operator sees what is retained. */
    private CompletableFuture<Documents.Scanned> read(ApiCall call, Position at, int limit) {
        // Reads a deleted table whose mirror is dead. Off, since it lacks any write that only the mirror still has.
        // Turn it on if that ring is gone for good. Not measured; journal 1413.
        boolean primaryOnly = InputValidation.flag(call, "primaryOnly");
        // Gets a deleted table's documents back. Off, so that no scan reads one by accident. Turn it on after a
        // deletion by mistake. Not measured; journal 0250.
        if (!InputValidation.flag(call, "deleted")) {
            if (primaryOnly) {
                throw Problem.invalid("invalid-primaryOnly", "primaryOnly needs deleted=true");
            }
            return documents.scan(at.table(), at.range(), limit);
        }

        call.require(Role.OPERATOR);
        return primaryOnly
                ? documents.scanDeletedPrimary(at.table(), at.range(), limit)
                : documents.scanDeleted(at.table(), at.range(), limit);
    }

    private static HashRange segmentOf(ApiCall call) {
        int segments = call.query("segments", 1, Integer.MAX_VALUE, 1);
        return HashRange.slice(call.query("segment", 0, segments - 1, 0), segments);
    }

    private static DocumentJsonWriter render(List<Row> rows, boolean exact, @Nullable String cursor) {
        DocumentJsonWriter answer = new DocumentJsonWriter().add("{\"docs\":[");
        String comma = "";
        for (Row row : rows) {
            answer.add(comma).add("{\"key\":").addText(row.key().text()).add(",");
            (exact ? answer.addVersionAndText(row) : answer.addVersionAndDocument(row)).add("}");
            comma = ",";
        }
        return answer.add("],\"cursor\":").addText(cursor).add("}");
    }

    /** What is left to scan. {@code lastKey} is empty, unless a page had to end among keys of one hash. */
    record Position(TableRef table, HashRange range, String lastKey) {
        static Position parse(TableRef asked, String text) {
            try {
                String[] parts = text.split(" ", 4);
                int incarnation = Integer.parseInt(parts[0], 16);
                HashRange range = new HashRange(Long.parseLong(parts[1], 16), Long.parseLong(parts[2], 16));
                if (!range.isEmpty() && asked.allows(incarnation)) {
                    return new Position(TableRef.of(asked.name(), incarnation), range, parts[3]);
                }
            } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
                throw Cursors.refusal();
            }
            throw Cursors.refusal();
        }

        boolean liesIn(HashRange segment) {
            return segment.contains(range.from()) && range.to() == segment.to();
        }

        List<Row> unseen(RowPage page) {
            Key last = new Key(range.from(), lastKey);
            return page.rows().stream()
                    .filter(row -> row.key().compareTo(last) > 0)
                    .toList();
        }

        Position after(TableRef scanned, Key key) {
            return new Position(scanned, range.startingAt(key.hash()), key.text());
        }

        @Override
        public String toString() {
            return "%x %x %x %s".formatted(table.incarnation().orElseThrow(), range.from(), range.to(), lastKey);
        }
    }
}
