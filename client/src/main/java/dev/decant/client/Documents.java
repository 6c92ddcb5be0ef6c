package dev.decant.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.client.DecantException.Refused;
import java.net.http.HttpResponse;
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
        Call<Optional<Document>> found = transport
                .call(Request.get("tables", table, "docs", key).query("tableId", tableId))
                .map(response -> Optional.of(document(key, response)));
        return () -> Chain.recover(found.async(), Documents::emptyIfAbsent);
    }

    /** Stores one JSON object, and gives its version. */
    public Call<String> put(String key, String json) {
        byte[] content = Request.wellFormed(json).getBytes(UTF_8);
        return write(key, Request.put("tables", table, "docs", key).content(content));
    }

    /** Gives the version of the deletion, whether or not there was a document. */
    public Call<String> delete(String key) {
        return write(key, Request.delete("tables", table, "docs", key));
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

    private Call<String> write(String key, Request request) {
        Request reserve = Request.post("tables", table, "reservations", key);
        return new Writes(transport).single(reserve.query("tableId", tableId), request.query("tableId", tableId));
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
