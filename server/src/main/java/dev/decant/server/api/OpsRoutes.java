package dev.decant.server.api;

import dev.decant.core.documents.Documents;
import dev.decant.core.port.Loop;
import dev.decant.server.access.Role;
import dev.decant.server.http.Call;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route.Lane;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.util.concurrent.CompletableFuture;

/** {@code POST /v1/batch}: many gets, puts and deletes in one request. */
public record OpsRoutes(Loop loop, Documents documents, BodyParser parser) implements RouteGroup {
    private static final int BODY_BYTES = 16 << 20;

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/batch", Role.READER, this::batch)
                .actingOnEveryRepeat()
                .in(Lane.MANY_DOCUMENTS)
                .withBodyUpTo(BODY_BYTES, Op.TOO_MANY)
                .checkingPrefixItself();
    }

    private CompletableFuture<Reply> batch(Call call) {
        return parser.parse(call.body(), body -> Op.parseAll(call))
                .thenCompose(ops -> new Waves(loop, documents, call, ops).run());
    }
}
