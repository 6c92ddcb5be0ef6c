package dev.decant.server.api;

import dev.decant.core.documents.Documents;
import dev.decant.core.row.Key;
import dev.decant.core.row.Row;
import dev.decant.core.row.Version;
import dev.decant.server.access.Role;
import dev.decant.server.http.Call;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route.Lane;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.server.json.RawJson;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Gets, puts and deletes of one document. */
public record DocumentRoutes(Documents documents, BodyParser parser) implements RouteGroup {
    static final Problem NOT_FOUND = new Problem(404, "document-not-found", "the table has no document with this key");

    private static final String PATH = "/v1/tables/{table}/docs/{key+}";

    @Override
    public void addTo(Routes routes) {
        routes.get(PATH, Role.READER, this::get).withQuery(Inputs.TABLE_ID).in(Lane.DOCUMENT);
        routes.put(PATH, Role.WRITER, this::put)
                .withQuery(Inputs.TABLE_ID)
                .actingOnEveryRepeat()
                .in(Lane.DOCUMENT)
                .withBodyUpTo(Inputs.DOCUMENT_BYTES, Inputs.DOCUMENT_TOO_LARGE);
        routes.delete(PATH, Role.WRITER, this::delete)
                .withQuery(Inputs.TABLE_ID)
                .actingOnEveryRepeat()
                .in(Lane.DOCUMENT);
    }

    private CompletableFuture<Reply> get(Call call) {
        return documents
                .get(Inputs.table(call), Inputs.key(call.path("key")))
                .thenApply(row -> row.isPresent() ? found(call, row.get()) : NOT_FOUND.reply());
    }

    private static Reply found(Call call, Row row) {
        String tag = "\"" + row.version() + "\"";
        if (call.header("If-None-Match").filter(known -> lists(known, tag)).isPresent()) {
            return Reply.notModified().with(HttpHeaderNames.ETAG, tag);
        }
        call.hold(row.bytes());
        return Reply.ok(Unpooled.wrappedBuffer(row.document())).with(HttpHeaderNames.ETAG, tag);
    }

    /** Weak tags count too (RFC 9110, 13.1.2), since a proxy that compresses answers weakens them. */
    private static boolean lists(String tags, String tag) {
        return Stream.of(tags.split(","))
                .map(String::strip)
                .anyMatch(it -> it.equals("*") || it.equals(tag) || it.equals("W/" + tag));
    }

    private CompletableFuture<Reply> put(Call call) {
        Key key = Inputs.key(call.path("key"));
        return parser.parse(call.body(), DocumentRoutes::check)
                .thenCompose(checked -> documents.put(Inputs.table(call), key, call.body()))
                .thenApply(DocumentRoutes::written);
    }

    static RawJson check(byte[] body) {
        return Inputs.document(Inputs.orInvalid(
                "invalid-document", () -> RawJson.parse(body, json -> RawJson.skip(body, json))));
    }

    private CompletableFuture<Reply> delete(Call call) {
        return documents
                .delete(Inputs.table(call), Inputs.key(call.path("key")))
                .thenApply(DocumentRoutes::written);
    }

    private static Reply written(Version version) {
        return Reply.ok(new Answer().add("{").addVersion(version).add("}").take());
    }
}
