package dev.decant.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * This site's feeds of changed documents. Every changed key comes at least once, in no order: keep the greatest version.
 * During a backlog it reads one page ahead, so a change may show a state from some seconds before the call.
 *
 * <pre>{@code
 * while (true) {
 *     Feeds.Changes some = decant.feeds().changes("search", Duration.ofSeconds(20)).execute();
 *     some.changes().forEach(index::apply);
 *     decant.feeds().acknowledge("search", some).execute();
 * }
 * }</pre>
 */
public final class Feeds {
    private static final int LARGEST_PAGE = 1_000;

    public record Feed(String name, String tablePrefix) {}

    /** @param json the document, or null if it is deleted */
    public record Change(
            String table,
            String tableId,
            String key,
            String version,

            @JsonProperty("doc") @JsonRawValue @JsonDeserialize(using = Json.Verbatim.class) @Nullable
            String json,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean deleted) {
        /** On one line, as the API gives it. */
        public String toEntry() {
            return new String(Json.write(this), UTF_8);
        }
    }

    /**
     * @param caughtUp there are no changes, and none is left of the writes that this site acknowledged before the call
     * @param more further changes are likely to be waiting, and are being read ahead
     */
    public record Changes(List<Change> changes, String ack, boolean caughtUp, boolean more) {}

    private final Transport transport;
    private final FeedPages pages;

    Feeds(Transport transport) {
        this.transport = transport;
        this.pages = new FeedPages(transport);
    }

    /**
     * It covers the writes from now on to all tables whose names begin so, future ones too. Harmless to repeat. It sends the name's
     * generation, so that a late try does not bring back a feed that has been deleted.
     */
    public Call<Feed> create(String name, String tablePrefix) {
        record Seen(long generation) {}
        Request creation = Request.put("feeds", name).body(Map.of("tablePrefix", tablePrefix));
        return transport
                .call(Request.get("feeds").query("generationOf", name), Seen.class)
                .flatMap(seen -> transport.call(creation.query("generation", seen.generation()), Feed.class));
    }

    public Call<List<Feed>> list() {
        record All(List<Feed> feeds) {}
        return transport.call(Request.get("feeds"), All.class).map(All::feeds);
    }

    /** Up to 1,000 changes that have not been acknowledged. It waits for the first one for at most so long, up to 30 s. */
    public Call<Changes> changes(String name, Duration wait) {
        return changes(name, 0, 1, LARGEST_PAGE, wait);
    }

    /** The same for one of several consumers, counted from 0. */
    public Call<Changes> changes(String name, int segment, int segments, int limit, Duration wait) {
        return () -> pages.next(new FeedPages.Share(name, segment, segments, limit), wait);
    }

    /** Until this is done, those changes come again. */
    public Call<Void> acknowledge(String name, Changes dealtWith) {
        return transport
                .call(Request.post("feeds", name, "acks").body(Map.of("ack", dealtWith.ack())))
                .map(done -> {
                    pages.acknowledged(dealtWith.ack());
                    return null;
                });
    }

    /** Whether or not it exists. It names the feed by its id, so that a late try spares one that was made anew. */
    public Call<Void> delete(String name) {
        record Named(String name, String id) {}
        record All(List<Named> feeds) {}
        return transport
                .call(Request.get("feeds"), All.class)
                .flatMap(all -> {
                    Named found = all.feeds().stream()
                            .filter(it -> it.name().equals(name))
                            .findFirst()
                            .orElse(new Named(name, "none"));
                    return transport.call(Request.delete("feeds", name).query("id", found.id()));
                })
                .map(done -> {
                    pages.forget(name);
                    return null;
                });
    }
}
