package dev.decant.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.lab.history.HistoryEntry.Access;
import dev.decant.lab.history.Outcome;
import dev.decant.lab.history.Recorder;
import dev.decant.lab.history.Table;
import dev.decant.lab.history.Verb;
import io.netty.handler.codec.http.HttpMethod;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Sends document requests to one site, and records each with its answer. Its futures give why it failed, if it did. */
public final class Client {

    static final byte[] NO_BODY = {};

    /** Numbers requests and writes. A random start keeps runs and machines apart, and makes each run's data new. */
    private static final AtomicLong IDS = new AtomicLong(new SecureRandom().nextLong(1L << 32, 1L << 61));

    private final SiteConnections site;
    private final List<Table> tables;
    private final Recorder recorder;

    /** The puts that have stored an empty document, in any site. */
    private final Set<Op> emptied;

    private volatile boolean reserves;

    Client(SiteConnections site, List<Table> tables, Recorder recorder, Set<Op> emptied) {
        this.site = site;
        this.emptied = emptied;
        this.tables = tables;
        this.recorder = recorder;
    }

    /** From now on each single write takes two calls, as the Java client's does. */
    void reserveFirst() {
        reserves = true;
    }

    public SiteConnections site() {
        return site;
    }

    public CompletableFuture<Optional<String>> send(Op op) {
        return send(op, Optional.empty());
    }

    /** To this server if one is named, however slow it has been. */
    public CompletableFuture<Optional<String>> send(Op op, Optional<URI> server) {
        long request = nextId();
        long write = writeOf(op, request * 2 + 1);
        byte[] body = carriesDocument(op) ? ReviewDocuments.document(name(op), op.key(), write) : NO_BODY;
        HttpMethod method =
                op.verb() == Verb.GET ? HttpMethod.GET : op.verb() == Verb.DELETE ? HttpMethod.DELETE : HttpMethod.PUT;

        long start = recorder.now();
        byte[] sent = op.verb() == Verb.BAD_PUT ? Arrays.copyOf(body, body.length - 1) : body;
        String key = ReviewDocuments.key(op.key());
        return (reserves && op.verb() != Verb.GET
                        ? site.reserveAndWrite(name(op), key, server, method, sent)
                        : site.callAbout(name(op), key, server, method, sent))
                .thenApply(answer -> {
                    long end = recorder.now();
                    boolean found = op.verb() == Verb.GET && answer.ok();
                    long seen = found ? ReviewDocuments.identify(name(op), op.key(), answer.body()) : write;
                    String version = found
                            ? answer.etag().replace("\"", "")
                            : answer.ok() ? answer.json().path("version").asText() : "";
                    Outcome outcome = record(op, request, start, end, answer.outcome(), seen, version);
                    boolean expected = op.verb() == Verb.BAD_PUT ? outcome == Outcome.REFUSED : outcome.succeeded();
                    return expected ? Optional.empty() : Optional.of(answer.reason());
                });
    }

    public CompletableFuture<Optional<String>> send(List<Op> ops) {
        long request = nextId();
        long[] writes = ops.stream().mapToLong(op -> writeOf(op, nextId() * 2)).toArray();
        byte[] body = batchBody(ops, writes);
        long start = recorder.now();
        return site.call(Optional.empty(), HttpMethod.POST, "/v1/batch", body).thenApply(answer -> {
            long end = recorder.now();
            List<Listing.Item> results =
                    Listing.parse(answer.body()).map(Listing::items).orElse(List.of());
            if (!answer.ok() || results.size() != ops.size()) {
                Outcome outcome = answer.ok() ? Outcome.GARBLED : answer.outcome();
                for (int i = 0; i < ops.size(); i++) {
                    record(ops.get(i), request, start, end, outcome, writes[i], "");
                }
                return Optional.of(answer.reason());
            }
            Optional<String> failure = Optional.empty();
            for (int i = 0; i < ops.size(); i++) {
                Op op = ops.get(i);
                Listing.Item result = results.get(i);
                Outcome outcome = Outcome.of(result.status(), result.code());
                boolean found = op.verb() == Verb.GET && outcome == Outcome.DONE;
                long seen = found ? ReviewDocuments.identifyJson(name(op), op.key(), result.doc()) : writes[i];
                if (!record(op, request, start, end, outcome, seen, result.version())
                        .succeeded()) {
                    failure = Optional.of(result.status() + " " + result.code());
                }
            }
            return failure;
        });
    }

    /** A scan of a whole table, which has not yet asked for its first page. */
    public Scan scan(int table, int segments, int limit) {
        return new Scan(this, recorder, table, tables.get(table), segments, limit);
    }

    Outcome record(Op op, long request, long start, long end, Outcome answered, long write, String version) {
        boolean malformed = answered == Outcome.DONE
                ? version.isEmpty() || (write == 0 && op.verb() != Verb.DELETE)
                : answered == Outcome.ABSENT && op.verb().writes();
        Outcome outcome = malformed ? Outcome.GARBLED : answered;
        recorder.add(new Access(
                op.verb(), site.index(), op.table(), op.key(), request, start, end, outcome, write, version));
        return outcome;
    }

    private byte[] batchBody(List<Op> ops, long[] writes) {
        ByteArrayOutputStream body = new ByteArrayOutputStream(ops.size() * 1200);
        for (int i = 0; i < ops.size(); i++) {
            Op op = ops.get(i);
            String verb = op.verb() == Verb.GET ? "get" : op.verb() == Verb.DELETE ? "delete" : "put";
            body.writeBytes(((i == 0 ? "{\"ops\":[" : ",") + "{\"op\":\"" + verb + "\",\"table\":\"" + name(op)
                            + "\",\"key\":\"" + ReviewDocuments.key(op.key())
                            + (carriesDocument(op) ? "\",\"doc\":" : "\""))
                    .getBytes(UTF_8));
            body.writeBytes(carriesDocument(op) ? ReviewDocuments.document(name(op), op.key(), writes[i]) : NO_BODY);
            body.write('}');
        }
        body.writeBytes("]}".getBytes(UTF_8));
        return body.toByteArray();
    }

    /** Only the first put of a key may be empty, so that whoever reads it still knows which write it was. */
    private long writeOf(Op op, long fresh) {
        if (op.verb() == Verb.PUT && MixedSizes.startsEmpty(name(op), op.key()) && emptied.add(op)) {
            return MixedSizes.EMPTY_WRITE;
        }
        return carriesDocument(op) ? fresh : 0;
    }

    private String name(Op op) {
        return tables.get(op.table()).name();
    }

    private static boolean carriesDocument(Op op) {
        return op.verb() == Verb.PUT || op.verb() == Verb.BAD_PUT;
    }

    static long nextId() {
        return IDS.incrementAndGet();
    }

    static String escape(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
