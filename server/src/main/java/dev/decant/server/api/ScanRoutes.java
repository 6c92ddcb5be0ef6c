package dev.decant.server.api;

import dev.decant.core.catalog.TableRef;
import dev.decant.core.documents.Documents;
import dev.decant.core.row.Key;
import dev.decant.core.row.Page;
import dev.decant.core.row.Row;
import dev.decant.core.row.Span;
import dev.decant.server.access.Role;
import dev.decant.server.http.Call;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route.Lane;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Scans. A cursor is one table's span of hashes. It names no storage, so it is good on any server through any move. */
public final class ScanRoutes implements RouteGroup {
    private final Documents documents;

    public ScanRoutes(Documents documents) {
        this.documents = documents;
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/tables/{table}/docs", Role.READER, this::scan)
                .withQuery("limit", "cursor", "segment", "segments", "deleted", "exact", Inputs.TABLE_ID)
                .in(Lane.MANY_DOCUMENTS);
    }

    private CompletableFuture<Reply> scan(Call call) {
        int limit = Inputs.limit(call);
        boolean exact = Inputs.flag(call, "exact");
        Cursors cursors = new Cursors("docs of " + call.table());
        Span segment = segmentOf(call);
        TableRef asked = Inputs.table(call);
        Position start =
                cursors.open(call).map(text -> Position.parse(asked, text)).orElse(new Position(asked, segment, ""));
        if (call.query("segments").isPresent() && !start.liesIn(segment)) {
            throw Problem.invalid("invalid-cursor", "pass a cursor with the segment and segments that it came from");
        }
        return read(call, start, limit).thenApply(scanned -> {
            Page page = scanned.page();
            List<Row> rows = start.unseen(page);
            List<Row> shown = rows.subList(0, Math.min(limit, rows.size()));
            Position next = rows.size() > limit
                    ? start.after(scanned.table(), shown.get(limit - 1).key())
                    : new Position(scanned.table(), start.span().startingAt(page.end()), "");
            Answer answer = render(shown, exact, next.span().isEmpty() ? null : cursors.seal(next.toString()));
            call.hold(answer.size());
            return Reply.ok(answer.take());
        });
    }

    /** Whoever deleted a table took it from its readers, so only an operator sees what is retained. */
    private CompletableFuture<Documents.Scanned> read(Call call, Position at, int limit) {
        if (!Inputs.flag(call, "deleted")) {
            return documents.scan(at.table(), at.span(), limit);
        }

        call.require(Role.OPERATOR);
        return documents.scanDeleted(at.table(), at.span(), limit);
    }

    private static Span segmentOf(Call call) {
        int segments = call.query("segments", 1, Integer.MAX_VALUE, 1);
        return Span.slice(call.query("segment", 0, segments - 1, 0), segments);
    }

    private static Answer render(List<Row> rows, boolean exact, String cursor) {
        Answer answer = new Answer().add("{\"docs\":[");
        String comma = "";
        for (Row row : rows) {
            answer.add(comma).add("{\"key\":").addText(row.key().text()).add(",");
            (exact ? answer.addVersionAndText(row) : answer.addVersionAndDocument(row)).add("}");
            comma = ",";
        }
        return answer.add("],\"cursor\":").addText(cursor).add("}");
    }

    /** What is left to scan. {@code lastKey} is empty, unless a page had to end among keys of one hash. */
    record Position(TableRef table, Span span, String lastKey) {
        static Position parse(TableRef asked, String text) {
            try {
                String[] parts = text.split(" ", 4);
                int life = Integer.parseInt(parts[0], 16);
                Span span = new Span(Long.parseLong(parts[1], 16), Long.parseLong(parts[2], 16));
                if (!span.isEmpty() && asked.allows(life)) {
                    return new Position(TableRef.of(asked.name(), life), span, parts[3]);
                }
            } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
                throw Cursors.refusal();
            }
            throw Cursors.refusal();
        }

        boolean liesIn(Span segment) {
            return segment.contains(span.from()) && span.to() == segment.to();
        }

        List<Row> unseen(Page page) {
            Key last = new Key(span.from(), lastKey);
            return page.rows().stream()
                    .filter(row -> row.key().compareTo(last) > 0)
                    .toList();
        }

        Position after(TableRef scanned, Key key) {
            return new Position(scanned, span.startingAt(key.hash()), key.text());
        }

        @Override
        public String toString() {
            return "%x %x %x %s".formatted(table.life().orElseThrow(), span.from(), span.to(), lastKey);
        }
    }
}
