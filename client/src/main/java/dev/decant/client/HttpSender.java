package dev.decant.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One request to one server. */
final class HttpSender {
    /** A server names its site in this header, and refuses with 421 a request that names another. */
    private static final String SITE = "Decant-Site";

    /** Giving up on a survey early would only start it again on the next server. */
    private static final int SURVEY_PATIENCE = 20;

    private final HttpClient http;
    private final String authorization;
    private final AtomicReference<String> site;
    private final Duration timeout;
    private final boolean mayRepeat;

    HttpSender(HttpClient http, String token, @Nullable String site, Duration timeout, boolean mayRepeat) {
        this.http = http;
        this.authorization = "Bearer " + token;
        this.site = new AtomicReference<>(site);
        this.timeout = timeout;
        this.mayRepeat = mayRepeat;
    }

    CompletableFuture<HttpResponse<byte[]>> send(URI server, Request request) {
        var exchange = http.sendAsync(address(server, request), BodyHandlers.ofByteArray());
        // HttpRequest.timeout ends with the headers, so a server paused in mid-body would hold the call for good.
        long millis = timeout.toMillis() * (request.isSurvey() ? SURVEY_PATIENCE : 1) + request.waitMillis();
        return Timers.orTimeout(exchange.thenApply(this::keepToItsSite), millis)
                .whenComplete((response, failure) -> exchange.cancel(true));
    }

    private HttpRequest address(URI server, Request request) {
        var builder = HttpRequest.newBuilder(server.resolve(request.target())).header("Authorization", authorization);
        // So that a time up to which the sites agree holds by this machine's clock too, whatever the cluster's show.
        builder.header("Decant-Time", Long.toString(System.currentTimeMillis()));
        if (site.get() != null) {
            builder.header(SITE, site.get());
        }
        request.headers().forEach(builder::header);
        if (request.content() == null) {
            return builder.method(request.method(), mayRepeat ? BodyPublishers.noBody() : new SentOnce())
                    .build();
        }
        return builder.header(
                        "Content-Type",
                        request.method().equals("PATCH") ? "application/merge-patch+json" : "application/json")
                .method(request.method(), BodyPublishers.ofByteArray(request.content()))
                .build();
    }

    /** Two first calls can race to two sites before either is known. Only the winner's answer may count. */
    private HttpResponse<byte[]> keepToItsSite(HttpResponse<byte[]> response) {
        String answering = response.headers().firstValue(SITE).orElse(null);
        if (answering != null && response.statusCode() != Transport.MISDIRECTED) {
            site.compareAndSet(null, answering);
            if (!answering.equals(site.get())) {
                throw new IllegalStateException("it is in " + answering + ", not in " + site.get());
            }
        }
        return response;
    }
}
