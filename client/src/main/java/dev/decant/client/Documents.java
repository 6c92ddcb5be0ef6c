package dev.decant.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.client.DecantException.Refused;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The documents of one table. */
public final class Documents {
    private final Transport transport;
    private final String table;
    private final @Nullable String tableId;

    /** The id is null for whichever table has the name. */
    Documents(Transport transport, String table, @Nullable String tableId) {
        this.tableId = tableId;
        this.transport = transport;
        this.table = table;
    }

    /** The document, byte for byte; empty if the table has none under this key. A missing table is refused. */
    public Call<Optional<Document>> get(String key) {
        return read(key, Request.get("tables", table, "docs", key).naming(key).query("tableId", tableId));
    }

    /**
     * Like {@link #get(String)}, once this site has that version, which another site may have written, or one that overrules it.
     *
     * @param wait at most 30 s. After that the call fails, and {@link DecantException.Unanswered#isNotYet} says so
     */
    public Call<Optional<Document>> getAtLeast(String key, String version, Duration wait) {
        return read(
                key,
                Request.get("tables", table, "docs", key)
                        .naming(key)
                        .query("tableId", tableId)
                        .query("atLeast", Objects.requireNonNull(version))
                        .waiting(wait));
    }

    private Call<Optional<Document>> read(String key, Request request) {
        Call<Optional<Document>> found =
                transport.about(table, key).call(request).map(response -> Optional.of(document(key, response)));
        return () -> Chain.recover(found.async(), Documents::emptyIfAbsent);
    }

    /** Stores one JSON object, and gives its version. */
    public Call<String> put(String key, String json) {
        return put(key, json, WriteOptions.NONE);
    }

    /** The same, under a condition or with a time to live. */
    public Call<String> put(String key, String json, WriteOptions options) {
        byte[] content = Request.wellFormed(json).getBytes(UTF_8);
        return write(key, Request.put("tables", table, "docs", key).naming(key).content(content), options);
    }

    /** Merges a JSON object into the document (RFC 7396), and gives the new version. It is refused if there is no document. */
    public Call<String> patch(String key, String json) {
        return patch(key, json, WriteOptions.NONE);
    }

    /** The same, under a condition. */
    public Call<String> patch(String key, String json, WriteOptions options) {
        byte[] content = Request.wellFormed(json).getBytes(UTF_8);
        return write(
                key, Request.patch("tables", table, "docs", key).naming(key).content(content), options);
    }

    /** Gives the version of the deletion, whether or not there was a document. */
    public Call<String> delete(String key) {
        return delete(key, WriteOptions.NONE);
    }

    /** The same, under a condition. */
    public Call<String> delete(String key, WriteOptions options) {
        return write(key, Request.delete("tables", table, "docs", key).naming(key), options);
    }

    /** The documents whose keys begin so, by their UTF-8 bytes. The prefix must contain the table's {@link Table#keySeparator}. */
    public Listing<Document> list(String prefix) {
        return list(prefix, KeyOrder.ASC, null);
    }

    /** The same in either order, beyond a whole key if one is given. */
    public Listing<Document> list(String prefix, KeyOrder order, @Nullable String after) {
        return listing(Request.get("tables", table, "docs")
                .query("tableId", tableId)
                .query("prefix", Objects.requireNonNull(prefix))
                .query("order", order.name().toLowerCase(Locale.ROOT))
                .query("after", after));
    }

    /** Every document, in no useful order. A key that exists throughout appears exactly once, through any move. */
    public Listing<Document> scan() {
        return scan(0, 1);
    }

    /** One of several equal parts of a scan, counted from 0, to be read side by side. */
    public Listing<Document> scan(int segment, int segments) {
        return listing(segment(segment, segments));
    }

    /** A segment for a backup: each entry's JSON is a string, which holds the document's text byte for byte. */
    public Listing<Document> scanExact(int segment, int segments) {
        return listing(segment(segment, segments).query("exact", true));
    }

    /** Like {@link #scanExact}, of what {@link Tables#createToFill such a table} has so far. It takes an operator. */
    public Listing<Document> scanUnfinished() {
        return listing(segment(0, 1).query("exact", true).query("unfinished", true));
    }

    /** A segment of a deleted table that is still retained: without an id, the latest such of this name. */
    public Listing<Document> scanDeleted(int segment, int segments) {
        return listing(segment(segment, segments).query("deleted", true));
    }

    /** Like {@link #scanDeleted}, without the table's mirrors. It lacks any write that its primary has lost with its disks. */
    public Listing<Document> scanDeletedPrimary(int segment, int segments) {
        return listing(segment(segment, segments).query("deleted", true).query("primaryOnly", true));
    }

    private Request segment(int segment, int segments) {
        return Request.get("tables", table, "docs")
                .query("tableId", tableId)
                .query("segment", segment)
                .query("segments", segments);
    }

    private Listing<Document> listing(Request request) {
        return new Listing<>(transport, request, "docs", Document.class);
    }

    private Call<String> write(String key, Request request, WriteOptions options) {
        Request reserve =
                Request.post("tables", table, "reservations", key).naming(key).query("tableId", tableId);
        Request write = options.applyTo(request.query("tableId", tableId));
        return new Writes(transport.about(table, key)).single(reserve, write, () -> options.digestOf(write));
    }

    private static Document document(String key, HttpResponse<byte[]> response) {
        String version = response.headers().firstValue("ETag").orElseThrow().replace("\"", "");
        return new Document(key, version, new String(response.body(), UTF_8));
    }

    private static CompletableFuture<Optional<Document>> emptyIfAbsent(Throwable failure) {
        return failure.getCause() instanceof Refused refused && refused.code().equals("document-not-found")
                ? CompletableFuture.completedFuture(Optional.empty())
                : CompletableFuture.failedFuture(failure);
    }
}
