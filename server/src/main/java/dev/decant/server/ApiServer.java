package dev.decant.server;

import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.server.api.AuditRoutes;
import dev.decant.server.api.BatchRoutes;
import dev.decant.server.api.BodyParser;
import dev.decant.server.api.DocumentRoutes;
import dev.decant.server.api.MoveRoutes;
import dev.decant.server.api.NodeRoutes;
import dev.decant.server.api.OpsRoutes;
import dev.decant.server.api.PageRoutes;
import dev.decant.server.api.PlacementRoutes;
import dev.decant.server.api.PlanRoutes;
import dev.decant.server.api.RepairRoutes;
import dev.decant.server.api.ScanRoutes;
import dev.decant.server.api.StatusRoutes;
import dev.decant.server.api.TableRoutes;
import dev.decant.server.api.TokenRoutes;
import dev.decant.server.http.RouteGroup;
import io.micrometer.core.instrument.Gauge;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;

/** Core's server, with the API in front of it. */
final class ApiServer implements ProcessRole {
    private final SharedComponents parts;
    private final ServerRole role;

    ApiServer(SharedComponents parts) {
        this.parts = parts;
        this.role = new ServerRole(parts.ports(), parts.settings());
        Gauge.builder("decant.cached.tables", role::cachedTables)
                .description("Tables whose view this server holds")
                .register(parts.meters());
    }

    @Override
    public List<RouteGroup> routes() {
        ProtocolLoop loop = parts.ports().loop();
        // Its queue is bounded by the room for bodies.
        BodyParser parser =
                new BodyParser(loop, Executors.newSingleThreadExecutor(new DefaultThreadFactory("parser", true)));
        return List.of(
                new DocumentRoutes(role.documents(), parser),
                new OpsRoutes(loop, role.documents(), parser),
                new ScanRoutes(role.documents()),
                new TableRoutes(role.tables()),
                new MoveRoutes(role.moves()),
                new PlanRoutes(role.plans()),
                new BatchRoutes(role.batches(), role.plans()),
                new PlacementRoutes(role.plans(), parts.keyspaces()),
                new RepairRoutes(role.repairs()),
                new TokenRoutes(parts.gate().tokens()),
                new AuditRoutes(parts.gate().audit()),
                new StatusRoutes(loop, parts.settings(), parts.reports(), parts.nodes(), role.repairs()),
                new NodeRoutes(parts.settings().site(), parts.nodes()),
                new PageRoutes());
    }

    @Override
    public void start() {
        role.start();
        parts.nodes().routine().start();
    }

    @Override
    public boolean isReady() {
        return role.isReady();
    }

    @Override
    public CompletableFuture<?> stop() {
        parts.nodes().routine().stop();
        return role.stop();
    }
}
