package dev.decant.lab.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reading one's own write in another site, and ordered keys. */
abstract class ReadCases {
    private static final String ORDERED = "{'placement':'hot','shards':4,'keySeparator':'/'}";

    private final Sites sites;
    private final Api api;

    ReadCases(Sites sites) {
        this.sites = sites;
        this.api = sites.first();
    }

    @Test
    void aReadWaitsForTheVersionThatItNames() {
        String table = sites.create("awaited", 1);
        String doc = Api.doc(table, "k");
        String version = api.put(doc, "{'n':1}").expect(200).get("version").asText();
        assertThat(sites.last()
                        .get(doc + "?wait=30s&atLeast=" + version)
                        .expect(200)
                        .get("n")
                        .asInt())
                .isEqualTo(1);

        String never = "1" + version.substring(1);
        api.get(doc + "?wait=50ms&atLeast=" + never).expect(503, "not-yet");
        api.get(doc + "?atLeast=soon").expect(400, "invalid-version");
        api.get(doc + "?wait=31s&atLeast=" + version).expect(400, "invalid-wait");
        api.get(doc + "?wait=1s").expect(400, "invalid-wait");
        api.put(doc + "?atLeast=" + version, "{}").expect(400, "invalid-query");
        assertThat(api.batch(Stream.of("get " + version, "get " + never, "get soon", "delete " + version)
                        .map(op -> "{'op':'%s','atLeast':'%s','table':'awaited','key':'k'}"
                                .formatted((Object[]) op.split(" ")))
                        .toList()))
                .extracting(it -> it.path("code").asText("ok"))
                .containsExactly("ok", "not-yet", "invalid-version", "invalid-op");

        String deleted = api.delete(doc).expect(200).get("version").asText();
        sites.last().get(doc + "?wait=30s&atLeast=" + deleted).expect(404, "document-not-found");
    }

    @Test
    void theKeysOfAPrefixAreListedByTheirBytesThroughAMove() {
        String table = sites.create("listed", ORDERED);
        List<String> keys = List.of("p7/", "p7/1", "p7/1/x", "p7/2", "p7/é", "p7/ｚ", "p7/🍷");
        Stream.concat(keys.stream(), Stream.of("p7", "p70/1", "p8/1", "p7/gone"))
                .forEach(key -> api.put(Api.doc(table, key), "{}").expect(200));
        api.delete(Api.doc(table, "p7/gone")).expect(200);
        String listing = "/v1/tables/listed/docs?limit=2&prefix=p7/";

        assertThat(keysOf(api.all(listing, "docs"))).isEqualTo(keys);
        assertThat(keysOf(api.all(listing + "1", "docs"))).containsExactly("p7/1", "p7/1/x");
        assertThat(keysOf(api.all(listing + "&after=p7/1", "docs"))).isEqualTo(keys.subList(2, 7));
        assertThat(keysOf(api.all(listing + "&after=p7/2&order=desc", "docs")))
                .containsExactly("p7/1/x", "p7/1", "p7/");
        assertThat(api.all(listing + "&after=q", "docs")).isEmpty();
        assertThat(api.all("/v1/tables/listed/docs?limit=2", "docs"))
                .hasSize(10)
                .doesNotHaveDuplicates();

        JsonNode newest = api.get(listing + "&order=desc").expect(200);
        String cursor = newest.get("cursor").asText();
        assertThat(newest.findValuesAsText("key")).containsExactly("p7/🍷", "p7/ｚ");
        move(table);
        assertThat(keysOf(sites.last().all(listing + "&order=desc", "docs", cursor)))
                .containsExactly("p7/é", "p7/2", "p7/1/x", "p7/1", "p7/");
        api.get(listing + "&cursor=" + cursor).expect(400, "invalid-cursor");
        assertThat(api.get("/v1/tables/listed").expect(200).get("keySeparator").asText())
                .isEqualTo("/");
    }

    @Test
    void aPrefixThatIsLargerThanAFrameMoves() {
        String table = sites.create("crowded", ORDERED);
        List<String> keys = IntStream.range(100, 136).mapToObj(n -> "p/" + n).toList();
        keys.forEach(key -> api.put(Api.doc(table, key), "{'text':'" + "x".repeat(1_000_000) + "'}")
                .expect(200));
        move(table);

        assertThat(keysOf(sites.last().all("/v1/tables/crowded/docs?prefix=p/", "docs")))
                .isEqualTo(keys);
        api.delete("/v1/tables/crowded?retain=0s").expect(202);
    }

    @Test
    void whatCannotBeListedIsRefused() {
        sites.create("unlisted", 4);
        api.get("/v1/tables/unlisted/docs?prefix=p7/").expect(400, "invalid-prefix");
        api.put("/v1/tables/unlisted", ORDERED).expect(409, "table-exists");
        api.put("/v1/tables/never", ORDERED.replace("/", "")).expect(400, "invalid-body");

        String docs = "/v1/tables/" + sites.create("picky", ORDERED) + "/docs";
        api.put("/v1/tables/picky", ORDERED).expect(200);
        Stream.of("prefix=p7", "prefix=", "prefix=p7/&segments=2", "prefix=p7/&order=up", "order=desc", "after=p7/1")
                .forEach(query -> api.get(docs + "?" + query).expect(400));
    }

    private void move(String table) {
        sites.awaitState(
                api.post("/v1/tables/" + table + "/moves", "{'shards':2,'retain':'0s'}")
                        .expect(202),
                "purged");
    }

    private static List<String> keysOf(List<JsonNode> docs) {
        return docs.stream().map(it -> it.get("key").asText()).toList();
    }
}
