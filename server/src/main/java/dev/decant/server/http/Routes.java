package dev.decant.server.http;

import dev.decant.server.access.Role;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** All that a process answers. The first route that matches wins. */
public final class Routes {
    private static final int STRANGERS_BODY_BYTES = 256;

    private final List<Route> routes = new ArrayList<>();
    private final Route unknown =
            new Route(HttpMethod.GET, "/unknown", Role.READER, this::refuseUnknown).checkingPrefixItself();

    public Routes(List<RouteGroup> groups) {
        groups.forEach(group -> group.addTo(this));
    }

    public Route get(String pattern, Role role, Route.Handler handler) {
        return add(HttpMethod.GET, pattern, Objects.requireNonNull(role), handler);
    }

    public Route put(String pattern, Role role, Route.Handler handler) {
        return add(HttpMethod.PUT, pattern, Objects.requireNonNull(role), handler);
    }

    public Route post(String pattern, Role role, Route.Handler handler) {
        return add(HttpMethod.POST, pattern, Objects.requireNonNull(role), handler);
    }

    public Route patch(String pattern, Role role, Route.Handler handler) {
        return add(HttpMethod.PATCH, pattern, Objects.requireNonNull(role), handler);
    }

    public Route delete(String pattern, Role role, Route.Handler handler) {
        return add(HttpMethod.DELETE, pattern, Objects.requireNonNull(role), handler);
    }

    /** Only for what is cheap and tells nothing: health checks and static pages. */
    public Route getWithoutToken(String pattern, Route.Handler handler) {
        return add(HttpMethod.GET, pattern, null, handler).withBodyUpTo(STRANGERS_BODY_BYTES, "body-too-large");
    }

    public List<Route> all() {
        return List.copyOf(routes);
    }

    private Route add(HttpMethod method, String pattern, @Nullable Role role, Route.Handler handler) {
        Route route = new Route(method, pattern, role, handler);
        routes.add(route);
        return route;
    }

    /** A HEAD is a GET whose body is left out. Even learning that a path is unknown takes a token. */
    Route find(HttpMethod method, List<String> path) {
        HttpMethod served = method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method;
        for (Route route : routes) {
            if (route.method().equals(served) && route.matches(path)) {
                return route;
            }
        }
        return unknown;
    }

    boolean isKnown(Route route) {
        return route != unknown;
    }

    private CompletableFuture<Reply> refuseUnknown(ApiCall call) {
        String allowed = routes.stream()
                .filter(route -> route.matches(call.target().segments()))
                .map(route -> route.method().equals(HttpMethod.GET)
                        ? "GET, HEAD"
                        : route.method().name())
                .collect(Collectors.joining(", "));
        if (allowed.isEmpty()) {
            throw new Problem(404, "unknown-path", "there is no such call; /docs/ lists them all");
        }
        Problem problem = new Problem(405, "method-not-allowed", "use one of " + allowed + " on this path");
        return CompletableFuture.completedFuture(problem.reply().with(HttpHeaderNames.ALLOW, allowed));
    }
}
