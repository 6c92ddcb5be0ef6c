package dev.decant.server.api;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.decant.protocol.port.Aside;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route.Lane;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** {@code POST /v1/batch}: many gets, puts and deletes in one request. */
public record OpsRoutes(
        ProtocolLoop loop, DocumentWrites writes, Aside parser, Renderer renderer, ImportThrottle imports)
        implements RouteGroup {
    private static final int BODY_BYTES = 16 << 20;

    /** Doubles the body, for a row that the patches of several sites have taken past the limits. */
    private static final String OVERSIZE = "oversize";

    /** What a reservation adds to its op. A batch that fits without them must fit with them. */
    private static final int RESERVATION_BYTES = ",\"reservation\":\"\"".length() + DocumentWrites.MOST_CHARACTERS;

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/batch", Role.READER, this::batch)
                .withQuery(BatchOp.RESERVED, OVERSIZE)
                .actingOnEveryRepeat()
                .in(Lane.MANY_DOCUMENTS)
                .withBodyUpTo(BODY_BYTES, BatchOp.TOO_MANY)
                .withMoreBodyFor(BatchOp.RESERVED, BatchOp.MOST * RESERVATION_BYTES)
                .withMoreBodyFor(OVERSIZE, BODY_BYTES)
                .checkingPrefixItself();
    }

    private CompletableFuture<Reply> batch(ApiCall call) {
        if (InputValidation.flag(call, OVERSIZE)) {
            call.require(Role.OPERATOR);
        }
        int bytes = call.body().length;
        return parser.run(bytes, () -> BatchOp.parseAll(call))
                .thenCompose(ops -> {
                    call.dropBody();
                    requireRoom(call, bytes, ops);
                    return call.expectOps(ops.size()).thenApply(withinRate -> ops);
                })
                .thenCompose(ops -> imports.admit(
                                call.grant().actor(),
                                ops.stream().filter(BatchOp::isWrite).count(),
                                bytes)
                        .thenCompose(admitted -> call.onRecord(
                                restoresOf(ops), new BatchOpExecutor(loop, writes, renderer.aside(), call, ops)::run)));
    }

    /** The route leaves room for the longest reservations. What shorter ones do not use is no room for documents. */
    private static void requireRoom(ApiCall call, int bytes, List<BatchOp> ops) {
        int unused = ops.stream()
                .filter(op -> op.reservation() != null)
                .mapToInt(op -> Math.max(
                        0, DocumentWrites.MOST_CHARACTERS - op.reservation().length()))
                .sum();
        int room = BODY_BYTES * (InputValidation.flag(call, OVERSIZE) ? 2 : 1) + BatchOp.MOST * RESERVATION_BYTES;
        if (bytes + unused > room) {
            throw new Problem(413, BatchOp.TOO_MANY, "send at most 16 MiB in a batch, besides its reservations");
        }
    }

    /** For the audit record, which is no place for documents. */
    private static Map<String, String> restoresOf(List<BatchOp> ops) {
        return ops.stream()
                .filter(op -> op.kind() == BatchOp.Kind.RESTORE)
                .collect(groupingBy(
                        op -> op.table().name(),
                        TreeMap::new,
                        collectingAndThen(counting(), count -> "{\"restoreOps\":" + count + "}")));
    }
}
