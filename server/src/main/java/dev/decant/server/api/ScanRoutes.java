package dev.decant.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.documents.Documents;
import dev.decant.protocol.documents.PrefixQuery;
import dev.decant.protocol.rounds.SavedCell;
import dev.decant.protocol.rounds.SiteCounts;
import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route.Lane;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Scans, and listings by prefix. A cursor is a place among one table's keys. It names no storage, so it is good on any server through any move. */
public final class ScanRoutes implements RouteGroup {
    private static final Pattern INCARNATION = Pattern.compile("[0-9]{1,9}");

    private final Documents documents;
    private final SiteCounts counts;
    private final Renderer renderer;

    public ScanRoutes(Documents documents, SiteCounts counts, Renderer renderer) {
        this.renderer = renderer;
        this.counts = counts;
        this.documents = documents;
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/tables/{table}/docs", Role.READER, call -> call.readingAPage(() -> scan(call)))
                .withQuery(
                        "limit",
                        "cursor",
                        "segment",
                        "segments",
                        "deleted",
                        "primaryOnly",
                        "exact",
                        "unfinished",
                        "prefix",
                        "order",
                        "after",
                        InputValidation.TABLE_ID)
                .in(Lane.MANY_DOCUMENTS);
    }

    private CompletableFuture<Reply> scan(ApiCall call) {
        int limit = InputValidation.limit(call);
        // Keeps each document's bytes. Off, since documents then come as strings, and not as JSON. Turn it on for a
        // backup. Not measured; journal 0252.
        boolean exact = InputValidation.flag(call, "exact");
        if (call.query("prefix").isPresent()) {
            return list(call, limit, exact);
        }
        refuse(call, List.of("order", "after"), "needs a prefix");
        Cursors cursors = new Cursors("docs of " + call.table());
        HashRange segment = segmentOf(call);
        TableRef asked = InputValidation.table(call);
        Position start = cursors.open(call)
                .map(text -> Position.parse(asked, text))
                .orElse(new Position(asked, KeySpan.of(segment)));
        if (call.query("segments").isPresent() && !start.liesIn(segment)) {
            throw Problem.invalid("invalid-cursor", "pass a cursor with the segment and segments that it came from");
        }
        return read(call, start, limit, exact)
                .thenCompose(scanned -> render(
                        call, scanned, exact, cursors, new Position(scanned.table(), scanned.rest()).toString()));
    }

    /** Its cursor is good only with the same prefix and order, and outranks {@code after}, so that a client can just add it. */
    private CompletableFuture<Reply> list(ApiCall call, int limit, boolean exact) {
        refuse(
                call,
                List.of("segment", "segments", "deleted", "primaryOnly", "unfinished"),
                "does not go with a prefix");
        String order = call.query("order").orElse("asc");
        if (!order.equals("asc") && !order.equals("desc")) {
            throw Problem.invalid("invalid-order", "order must be asc or desc");
        }
        PrefixQuery all = new PrefixQuery(
                InputValidation.keyText("prefix", call.query("prefix").orElseThrow()), order.equals("desc"));
        PrefixQuery first = call.query("after")
                .map(key -> all.after(InputValidation.keyText("key", key)))
                .orElse(all);
        TableRef asked = InputValidation.table(call);
        // Only its digest, as the cursor has a whole key already, and the request has the prefix.
        Cursors cursors =
                new Cursors(order + " " + Long.toHexString(Key.of(all.prefix()).hash()) + " of " + call.table());
        Optional<Place> place = cursors.open(call).map(text -> Place.parse(asked, text));
        return documents
                .list(
                        place.map(Place::table).orElse(asked),
                        place.map(it -> all.from(it.cut())).orElse(first),
                        limit)
                .thenCompose(scanned -> render(
                        call,
                        scanned,
                        exact,
                        cursors,
                        new Place(scanned.table(), scanned.page().end().text()).toString()));
    }

    private static void refuse(ApiCall call, List<String> parameters, String why) {
        for (String name : parameters) {
            if (call.query(name).isPresent()) {
                throw Problem.invalid("invalid-query", "remove \"" + name + "\": it " + why);
            }
        }
    }

    /** Whoever deleted a table took it from its readers, so only an operator sees what is retained. */
    private CompletableFuture<Documents.Scanned> read(ApiCall call, Position at, int limit, boolean isBackup) {
        // Reads a deleted table whose mirror is dead. Off, since it lacks any write that only the mirror still has.
        // Turn it on if that ring is gone for good. Not measured; journal 1413.
        boolean primaryOnly = InputValidation.flag(call, "primaryOnly");
        // Gets a deleted table's documents back. Off, so that no scan reads one by accident. Turn it on after a
        // deletion by mistake. Not measured; journal 0250.
        if (!InputValidation.flag(call, "deleted")) {
            if (primaryOnly) {
                throw Problem.invalid("invalid-primaryOnly", "primaryOnly needs deleted=true");
            }
            // Shows how far a restore from a folder has come. Off, so that a part never passes for the table. That
            // restore turns it on.
            // Not measured; journal 5207.
            if (InputValidation.flag(call, "unfinished")) {
                call.require(Role.OPERATOR);
                return documents
                        .leaseless()
                        .scanUnfinished(
                                at.table(),
                                at.span(),
                                limit,
                                () -> documents.scan(at.table(), at.span(), limit, !isBackup));
            }
            return documents.scan(at.table(), at.span(), limit, !isBackup);
        }
        refuse(call, List.of("unfinished"), "does not go with a deleted table");

        call.require(Role.OPERATOR);
        return primaryOnly
                ? documents.leaseless().scanDeletedPrimary(at.table(), at.span(), limit)
                : documents.leaseless().scanDeleted(at.table(), at.span(), limit);
    }

    private static HashRange segmentOf(ApiCall call) {
        int segments = call.query("segments", 1, Integer.MAX_VALUE, 1);
        return HashRange.slice(call.query("segment", 0, segments - 1, 0), segments);
    }

    private CompletableFuture<Reply> render(
            ApiCall call, Documents.Scanned scanned, boolean exact, Cursors cursors, String next) {
        List<Row> rows = scanned.page().rows();
        CompletableFuture<Optional<SavedCell.Saving>> counted =
                exact && rows.stream().anyMatch(it -> !it.deadline().equals(Amendments.Deadline.NONE))
                        ? counts.saving().thenApply(Optional::of)
                        : completedFuture(Optional.empty());
        return counted.thenCompose(saving -> renderer.replyOfHeld(
                call,
                rows.stream().mapToLong(Renderer::workOf).sum(),
                () -> render(scanned, exact, cursors, next, saving)));
    }

    private static Reply render(
            Documents.Scanned scanned, boolean exact, Cursors cursors, String next, Optional<SavedCell.Saving> saving) {
        DocumentJsonWriter answer = new DocumentJsonWriter().add("{\"docs\":[");
        String comma = "";
        for (Row row : scanned.page().rows()) {
            answer.add(comma).add("{\"key\":").addText(row.key().text()).add(",");
            (exact ? answer.addVersionAndText(row, saving) : answer.addVersionAndDocument(row)).add("}");
            comma = ",";
        }
        String cursor = scanned.rest().isEmpty() ? null : cursors.seal(next);
        return Reply.ok(answer.add("],\"cursor\":").addText(cursor).add("}").take());
    }

    /** Where a listing by prefix goes on. */
    record Place(TableRef table, String cut) {
        static Place parse(TableRef asked, String text) {
            String[] parts = text.split(" ", 2);
            if (parts.length < 2
                    || !INCARNATION.matcher(parts[0]).matches()
                    || !asked.allows(Integer.parseInt(parts[0]))) {
                throw Cursors.refusal();
            }
            return new Place(TableRef.of(asked.name(), Integer.parseInt(parts[0])), parts[1]);
        }

        @Override
        public String toString() {
            return table.incarnation().orElseThrow() + " " + cut;
        }
    }

    /** What is left to scan. */
    record Position(TableRef table, KeySpan span) {
        static Position parse(TableRef asked, String text) {
            try {
                String[] parts = text.split(" ", 4);
                int incarnation = Integer.parseInt(parts[0], 16);
                HashRange range = new HashRange(Long.parseLong(parts[1], 16), Long.parseLong(parts[2], 16));
                if (!range.isEmpty() && asked.allows(incarnation)) {
                    return new Position(
                            TableRef.of(asked.name(), incarnation),
                            KeySpan.of(range).beyond(new Key(range.from(), parts[3])));
                }
            } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
                throw Cursors.refusal();
            }
            throw Cursors.refusal();
        }

        boolean liesIn(HashRange segment) {
            return segment.contains(span.from().hash()) && span.to().hash() == segment.to();
        }

        @Override
        public String toString() {
            return "%x %x %x %s"
                    .formatted(
                            table.incarnation().orElseThrow(),
                            span.from().hash(),
                            span.to().hash(),
                            span.from().text());
        }
    }
}
