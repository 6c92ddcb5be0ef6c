package dev.decant.lab.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.client.Feeds;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

abstract class FeedCases {
    private final Sites sites;
    private final Api api;

    FeedCases(Sites sites) {
        this.sites = sites;
        this.api = sites.first();
    }

    @Test
    void changesComeUntilTheyAreAcknowledgedAndAMoveReportsNothing() {
        sites.fill(sites.create("fed-old", 2), 10);
        api.put("/v1/feeds/all", "{'tablePrefix':'fed-'}").expect(200);
        api.put("/v1/feeds/all", "{'tablePrefix':'fed-'}").expect(200);
        api.put("/v1/feeds/all", "{'tablePrefix':''}").expect(409, "feed-exists");
        sites.last().get("/v1/feeds/all/changes").expect(404, "feed-not-found");
        Map<String, String> written = sites.fill(sites.create("fed-new", 8), 300);

        JsonNode unacknowledged = api.get("/v1/feeds/all/changes?limit=7").expect(200);
        assertThat(unacknowledged.get("changes")).hasSize(7);
        Map<String, String> reported = new TreeMap<>();
        IntStream.range(0, 3).forEach(segment -> reported.putAll(drain(api, "all", "segments=3&segment=" + segment)));
        assertThat(reported).isEqualTo(written);
        acknowledge(api, "all", unacknowledged).expect(200);

        // The first gives every site the rows, and the second the entries that each has logged for them.
        sites.repair("fed-new");
        sites.repair("fed-new");
        sites.awaitState(
                api.post("/v1/tables/fed-new/moves", "{'shards':2,'retain':'0s'}")
                        .expect(202),
                "purged");
        assertThat(drain(api, "all", "")).isEmpty();

        JsonNode deletion = sites.last().delete(Api.doc("fed-new", "k")).expect(200);
        JsonNode change = api.get("/v1/feeds/all/changes?wait=30s").expect(200).at("/changes/0");
        assertThat(change.get("version")).isEqualTo(deletion.get("version"));
        assertThat(change.get("tableId"))
                .isEqualTo(api.get("/v1/tables/fed-new").json().get("id"));
        assertThat(change.get("deleted").asBoolean()).isTrue();

        api.post("/v1/feeds/all/acks", "{'ack':'AAAA'}").expect(400, "invalid-ack");
        api.delete("/v1/feeds/all").expect(200);
        api.get("/v1/feeds/all/changes").expect(404, "feed-not-found");
    }

    @Test
    void aTokenSeesAndAcknowledgesOnlyItsOwnTables() {
        Api narrow = api.as(api.post("/v1/tokens", "{'name':'indexer','role':'operator','prefix':'shared-a'}")
                .expect(201)
                .get("token")
                .asText());
        narrow.put("/v1/feeds/shared", "{'tablePrefix':'shared-'}").expect(403, "forbidden");
        api.put("/v1/feeds/shared", "{'tablePrefix':'shared-'}").expect(200);
        api.put(Api.doc(sites.create("shared-a", 1), "a"), "{}").expect(200);
        api.put(Api.doc(sites.create("shared-b", 1), "b"), "{}").expect(200);

        assertThat(drain(narrow, "shared", "")).containsOnlyKeys("a");
        acknowledge(narrow, "shared", api.get("/v1/feeds/shared/changes").expect(200))
                .expect(403, "forbidden");
        narrow.delete("/v1/feeds/shared").expect(403, "forbidden");
        assertThat(drain(api, "shared", "")).containsOnlyKeys("a", "b");
    }

    @Test
    void readingAheadAcknowledgesNothing() {
        api.put("/v1/feeds/ahead", "{'tablePrefix':'ahead-fed'}").expect(200);
        Map<String, String> written = sites.fill(sites.create("ahead-fed", 4), 30);
        Set<String> seen = new TreeSet<>();
        JsonNode page = api.get("/v1/feeds/ahead/changes").expect(200);
        sites.fill(sites.create("ahead-other", 4), 30);
        api.post("/v1/feeds/ahead/changes", "{'ack':" + page.get("ack") + "}").expect(200);
        api.post("/v1/feeds/ahead/changes", "{'ack':'AAAA'}").expect(400, "invalid-ack");

        Feeds feeds = sites.cluster().client(sites.cluster().sites().get(0)).feeds();
        for (int i = 0; i < 3; i++) {
            assertThat(feeds.changes("ahead", 0, 1, 4, Duration.ZERO).execute().changes())
                    .isNotEmpty();
        }
        Sites.await(
                () -> {
                    Feeds.Changes some =
                            feeds.changes("ahead", 0, 1, 4, Duration.ZERO).execute();
                    some.changes().forEach(it -> seen.add(it.key()));
                    feeds.acknowledge("ahead", some).execute();
                    return some;
                },
                Feeds.Changes::caughtUp);
        assertThat(seen).isEqualTo(written.keySet());
    }

    @Test
    void largeDocumentsComeAFewAtATime() {
        api.put("/v1/feeds/heavy", "{'tablePrefix':'heavy-fed'}").expect(200);
        String table = sites.create("heavy-fed", 1);
        IntStream.range(0, 8)
                .forEach(n -> api.put(Api.doc(table, "k" + n), "{'text':'" + "x".repeat(1_000_000) + "'}")
                        .expect(200));

        assertThat(api.get("/v1/feeds/heavy/changes").expect(200).get("changes").size())
                .isBetween(1, 5);
        assertThat(drain(api, "heavy", "")).hasSize(8);
    }

    private static Map<String, String> drain(Api reader, String feed, String query) {
        Map<String, String> versions = new TreeMap<>();
        Sites.await(
                () -> {
                    JsonNode page = reader.get("/v1/feeds/" + feed + "/changes?" + query)
                            .expect(200);
                    page.get("changes")
                            .forEach(it -> versions.put(
                                    it.get("key").asText(), it.get("version").asText()));
                    acknowledge(reader, feed, page).expect(200);
                    return page.get("caughtUp");
                },
                JsonNode::asBoolean);
        return versions;
    }

    private static Api.Answer acknowledge(Api reader, String feed, JsonNode page) {
        return reader.post("/v1/feeds/" + feed + "/acks", "{'ack':" + page.get("ack") + "}");
    }
}
