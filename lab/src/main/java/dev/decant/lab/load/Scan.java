package dev.decant.lab.load;

import dev.decant.lab.history.Outcome;
import dev.decant.lab.history.Recorder;
import dev.decant.lab.history.Table;
import dev.decant.lab.history.Verb;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One pass over a table, segment after segment, each page from any server of the site. A row is recorded as a read
 * that lasted as long as its page; a key that never came, as a 404 that lasted as long as the scan.
 */
public final class Scan {

    private final Client client;
    private final Recorder recorder;
    private final int index;
    private final Table table;
    private final int segments;
    private final int limit;
    private final long id = Client.nextId();
    private final long began;
    private final BitSet seen = new BitSet();
    private int segment;
    private Optional<String> cursor = Optional.empty();

    Scan(Client client, Recorder recorder, int index, Table table, int segments, int limit) {
        this.client = client;
        this.recorder = recorder;
        this.index = index;
        this.table = table;
        this.segments = segments;
        this.limit = limit;
        this.began = recorder.now();
    }

    public boolean isDone() {
        return segment == segments;
    }

    /** Asks for the next page, or for the same again after a failure. Only one may be on its way at a time. */
    public CompletableFuture<Optional<String>> nextPage() {
        String path = "/v1/tables/" + table.name() + "/docs?limit=" + limit + "&segment=" + segment + "&segments="
                + segments + cursor.map(at -> "&cursor=" + Client.escape(at)).orElse("");
        long start = recorder.now();
        return client.site().call("GET", path, "").thenApply(answer -> {
            long end = recorder.now();
            Optional<Listing> page = Listing.parse(answer.body())
                    .filter(listing -> listing.items().size() <= limit);
            if (answer.ok() && page.isPresent()) {
                page.get().items().forEach(row -> recordRow(row, start, end));
                advance(page.get().cursor(), end);
                return Optional.empty();
            }
            // The request was good, so a refusal means that its cursor has gone bad.
            Outcome outcome = answer.ok() || answer.outcome() == Outcome.REFUSED ? Outcome.GARBLED : answer.outcome();
            client.record(new Op(Verb.SCAN, index, 0), Client.nextId(), start, end, outcome, 0, "");
            return Optional.of(answer.reason());
        });
    }

    private void recordRow(Listing.Item row, long start, long end) {
        int key = ReviewDocuments.number(row.key());
        long write = key < 0 ? 0 : ReviewDocuments.identifyJson(table.name(), key, row.doc());
        seen.set(Math.max(0, key));
        client.record(new Op(Verb.SCAN, index, Math.max(0, key)), id, start, end, Outcome.DONE, write, row.version());
    }

    private void advance(Optional<String> next, long end) {
        cursor = next;
        segment += next.isEmpty() ? 1 : 0;
        for (int key = seen.nextClearBit(0); isDone() && key < table.keys(); key = seen.nextClearBit(key + 1)) {
            client.record(new Op(Verb.SCAN, index, key), id, began, end, Outcome.ABSENT, 0, "");
        }
    }
}
