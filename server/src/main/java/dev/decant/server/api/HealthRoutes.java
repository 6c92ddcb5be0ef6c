package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.server.access.Role;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** What servers and movers both answer. */
public record HealthRoutes(BooleanSupplier ready, PrometheusMeterRegistry meters) implements RouteGroup {
    private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";
    private static final Problem NOT_READY =
            new Problem(503, "not-ready", "this process is stopping, or cannot reach its site's catalog: use another");

    @Override
    public void addTo(Routes routes) {
        routes.getWithoutToken("/healthz", call -> completedFuture(Reply.json(200, Map.of("status", "alive"))));
        routes.getWithoutToken("/readyz", call -> completedFuture(readiness()));
        routes.get("/metrics", Role.READER, call -> completedFuture(scrape()));
    }

    private Reply readiness() {
        return ready.getAsBoolean() ? Reply.json(200, Map.of("status", "ready")) : NOT_READY.reply();
    }

    private Reply scrape() {
        return Reply.of(200, PROMETHEUS_TEXT, meters.scrape().getBytes(UTF_8));
    }
}
