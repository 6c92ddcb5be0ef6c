package dev.decant.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Reads feeds, and during a backlog one page ahead. The cluster and the consumer would else work in turns. Such a page is given
 * out only once the one before it has been acknowledged, so changes still come again until then.
 */
final class FeedPages {
    private static final long KEPT_SECONDS = 5;

    /** What one consumer reads. */
    record Share(String feed, int segment, int segments, int limit) {
        Request of(Request request) {
            return request.query("segment", segment).query("segments", segments).query("limit", limit);
        }
    }

    private static final class Ahead {
        final String after;
        final CompletableFuture<HttpResponse<byte[]>> answer;
        volatile boolean isDue;

        Ahead(String after, CompletableFuture<HttpResponse<byte[]>> answer) {
            this.after = after;
            this.answer = answer;
        }
    }

    private final Transport transport;
    private final Map<Share, Ahead> ahead = new ConcurrentHashMap<>();

    FeedPages(Transport transport) {
        this.transport = transport;
    }

    CompletableFuture<Feeds.Changes> next(Share share, Duration wait) {
        Call<Feeds.Changes> anew = transport
                .call(share.of(Request.get("feeds", share.feed, "changes")).waiting(wait))
                .map(answer -> open(share, answer.body()));
        Ahead page = ahead.remove(share);
        if (page == null || !page.isDue) {
            return anew.async();
        }
        return Chain.after(page.answer, (answer, failure) -> {
            Feeds.Changes some = failure == null ? open(share, answer.body()) : null;
            return some == null || some.changes().isEmpty() ? anew.async() : CompletableFuture.completedFuture(some);
        });
    }

    void acknowledged(String ack) {
        ahead.values().stream().filter(it -> it.after.equals(ack)).forEach(it -> it.isDue = true);
    }

    void forget(String feed) {
        ahead.keySet().removeIf(it -> it.feed.equals(feed));
    }

    private Feeds.Changes open(Share share, byte[] page) {
        ackIfMoreFollow(page).ifPresent(ack -> readAhead(share, ack));
        return Json.read(page, Feeds.Changes.class);
    }

    /** Its timer must not hold on to the page. */
    private void readAhead(Share share, String ack) {
        Request request = share.of(Request.post("feeds", share.feed, "changes"))
                .body(Map.of("ack", ack))
                .with(Request.Effect.NONE);
        ahead.put(share, new Ahead(ack, transport.call(request).async()));
        CompletableFuture.delayedExecutor(KEPT_SECONDS, TimeUnit.SECONDS, Runnable::run)
                .execute(() -> ahead.computeIfPresent(share, (same, page) -> page.after.equals(ack) ? null : page));
    }

    /** It reads only the fields before the changes. */
    private static Optional<String> ackIfMoreFollow(byte[] page) {
        try (JsonParser in = Json.MAPPER.createParser(page)) {
            String ack = null;
            in.nextToken();
            for (JsonToken value = in.nextValue(); value != null && value.isScalarValue(); value = in.nextValue()) {
                if ("ack".equals(in.currentName())) {
                    ack = in.getText();
                } else if ("more".equals(in.currentName()) && value == JsonToken.VALUE_TRUE) {
                    return Optional.ofNullable(ack);
                }
            }
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException("the answer is not a page of changes", e);
        }
    }
}
