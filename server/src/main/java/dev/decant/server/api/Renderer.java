package dev.decant.server.api;

import dev.decant.protocol.port.Aside;
import dev.decant.protocol.row.Row;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Turns rows into answers. A patched row is counted as it is stored, which can be megabytes for a document that shows as {@code {}}. */
public record Renderer(Aside aside) {
    /** What of a row has to be parsed, and not just copied. */
    static long workOf(Row row) {
        return row.isAmended() && !row.shownVersion().seen().isEmpty() ? row.bytes() : 0;
    }

    /** Rows that wait for the thread are counted. */
    CompletableFuture<Reply> reply(ApiCall call, long bytes, Supplier<Reply> render) {
        if (bytes > Aside.ON_THE_LOOP_BYTES && !call.tryHold(Math.toIntExact(bytes))) {
            throw Problem.overloaded("reads of large patched documents");
        }
        return replyOfHeld(call, bytes, render);
    }

    /** For rows that the call has counted already. */
    CompletableFuture<Reply> replyOfHeld(ApiCall call, long bytes, Supplier<Reply> render) {
        return aside.run(bytes, render).whenComplete((reply, failure) -> call.letGo());
    }
}
