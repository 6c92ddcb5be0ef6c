package dev.decant.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.server.json.Json;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The console and the API's reference. They hold no data, so they need no token. */
public final class PageRoutes implements RouteGroup {
    /** Written in YAML for people, and served as JSON for programs. */
    private static final String OPENAPI = "openapi.yaml";

    private static final Pattern FILE = Pattern.compile("(?:[\\w-]+/)*[\\w-]+\\.(html|css|js|yaml|svg)");
    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "yaml", "application/json",
            "svg", "image/svg+xml");
    private static final String ONLY_OUR_OWN = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'";

    private final Map<String, byte[]> files = new HashMap<>();

    @Override
    public void addTo(Routes routes) {
        routes.getWithoutToken("/", call -> redirect("/console/"));
        routes.getWithoutToken("/openapi.json", call -> serve(OPENAPI));
        for (String folder : new String[] {"console", "docs"}) {
            routes.getWithoutToken("/" + folder, call -> redirect("/" + folder + "/"));
            routes.getWithoutToken("/" + folder + "/{file+}", call -> {
                String file = call.path("file");
                return serve(folder + "/" + (file.isEmpty() ? "index.html" : file));
            });
        }
    }

    private static CompletableFuture<Reply> redirect(String to) {
        return completedFuture(
                Reply.of(302, requireNonNull(TYPES.get("html")), new byte[0]).with(HttpHeaderNames.LOCATION, to));
    }

    private CompletableFuture<Reply> serve(String file) {
        Matcher name = FILE.matcher(file);
        byte[] bytes = file.length() < 100 && name.matches() ? files.computeIfAbsent(file, PageRoutes::load) : null;
        if (bytes == null) {
            throw new Problem(404, "unknown-path", "there is no such page");
        }
        return completedFuture(Reply.of(200, requireNonNull(TYPES.get(name.group(1))), bytes)
                .with(HttpHeaderNames.CONTENT_SECURITY_POLICY, ONLY_OUR_OWN)
                .with("X-Content-Type-Options", "nosniff")
                .with(HttpHeaderNames.CACHE_CONTROL, "no-cache"));
    }

    private static byte @Nullable [] load(String file) {
        try (InputStream in = PageRoutes.class.getResourceAsStream("/pages/" + file)) {
            if (in != null && file.equals(OPENAPI)) {
                return Json.write(new YAMLMapper().readTree(in));
            }
            return in == null ? null : in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
