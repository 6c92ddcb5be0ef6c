package dev.decant.lab.api;

import static dev.decant.lab.api.Api.doc;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.client.DecantClient;
import dev.decant.client.DecantException.Refused;
import dev.decant.client.Document;
import dev.decant.client.Documents;
import dev.decant.client.Op;
import dev.decant.client.WriteOptions;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Conditions, patches and times to live. */
abstract class RoundCases {
    private final Sites sites;
    private final Api api;

    RoundCases(Sites sites) {
        this.sites = sites;
        this.api = sites.first();
    }

    private Api.Answer send(String method, String path, String body, String... headers) {
        return api.send(method, path, body.replace('\'', '"').getBytes(UTF_8), headers);
    }

    private Api.Answer patch(String path, String body) {
        return send("PATCH", path, body, "Content-Type", "application/merge-patch+json");
    }

    private String reserved(String table, String key) {
        return doc(table, key) + "?reservation="
                + api.post("/v1/tables/" + table + "/reservations/" + key, "")
                        .expect(200)
                        .get("reservation")
                        .asText();
    }

    @Test
    void aReservationWithADigestTakesOnlyThatWrite() {
        String table = sites.create("digests", 1);
        String reserve = "/v1/tables/" + table + "/reservations/k?digest=";
        // Of "put - * 60000", a line feed and "{}".
        String digest = "d9f21fe306a4757abeb44fca7c2a785630fca4e7f74b4f7bbafc5f2a381c9277";
        String path = doc(table, "k") + "?reservation="
                + api.post(reserve + digest, "").expect(200).get("reservation").asText();

        send("PUT", path + "&ttl=1m", "{}").expect(409, "reservation-reused");
        send("PUT", path + "&ttl=1m", "{}", "If-None-Match", "*").expect(200);
        send("DELETE", path, "").expect(409, "reservation-reused");
        api.get(doc(table, "k")).expect(200);
        api.post(reserve + digest.substring(1), "").expect(400, "invalid-digest");

        assertThat(sites.cluster()
                        .client(sites.cluster().sites().get(0))
                        .batch(List.of(Op.put(table, "j", " {\"\u00e9\": \"\ud83d\ude00\"}\n")))
                        .execute())
                .allMatch(Op.Result::succeeded);
    }

    @Test
    void aConditionDecidesOnceForAllTries() {
        String table = sites.create("conditions", 2);
        String path = doc(table, "k");
        send("PUT", path, "{}", "If-Match", "*").expect(412, "condition-failed");
        send("DELETE", path, "", "If-Match", "*").expect(412, "condition-failed");
        String creation = reserved(table, "k");
        JsonNode created =
                send("PUT", creation, "{ 'a': 1 }", "If-None-Match", "*").expect(200);
        assertThat(send("PUT", creation, "{ 'a': 1 }", "If-None-Match", "*").expect(200))
                .isEqualTo(created);
        send("PUT", creation, "{'a':2}", "If-None-Match", "*").expect(409, "reservation-reused");
        String tag = api.get(path).header("ETag");
        assertThat(tag + api.get(path).text()).isEqualTo(created.get("version") + "{ \"a\": 1 }");

        String loser = reserved(table, "k");
        send("PUT", loser, "{}", "If-None-Match", "*").expect(412, "condition-failed");
        assertThat(IntStream.range(0, 8)
                        .parallel()
                        .map(i -> send("PUT", path, "{}", "If-Match", tag).status())
                        .sorted())
                .containsExactly(200, 412, 412, 412, 412, 412, 412, 412);
        send("DELETE", path, "", "If-Match", api.get(path).header("ETag")).expect(200);
        send("PUT", loser, "{}", "If-None-Match", "*").expect(412, "condition-failed");

        for (String wrong : List.of("W/" + tag, tag + ", " + tag, tag.replace("\"", ""), "\"\"")) {
            send("PUT", path, "{}", "If-Match", wrong).expect(400, "unsupported-condition");
        }
        assertThat(send("PUT", path, "{}", "If-Match", "W/" + tag)
                        .json()
                        .path("detail")
                        .asText())
                .contains("weak ETag", "proxy");
        send("PUT", path, "{}", "If-None-Match", tag).expect(400, "unsupported-condition");
        send("PUT", path, "{}", "If-None-Match", "*", "If-Match", "*").expect(400, "unsupported-condition");
        send("PUT", path, "{}", "If-Match", "*", "If-Match", tag).expect(400, "unsupported-condition");
        send("DELETE", path, "", "If-None-Match", "*").expect(400, "unsupported-condition");
        for (String wrong : List.of("1", "0s", "-1s", "")) {
            api.put(path + "?ttl=" + wrong, "{}").expect(400, "invalid-ttl");
        }
        api.get(path).expect(404, "document-not-found");
    }

    @Test
    void aPatchMergesAndKeepsWhatItDoesNotName() {
        String table = sites.create("patches", 2);
        String path = doc(table, "k");
        patch(path, "{'a':1}").expect(404, "document-not-found");
        api.put(path + "?ttl=1h", "{'n': 1.50, 'o': {'x': [1, 2], 'y': 2}, 'gone': 0}")
                .expect(200);
        Sites.await(() -> sites.last().get(path).status(), status -> status == 200);
        patch(path, "{'o':{'y':null,'z':3},'gone':null,'b':true}").expect(200);
        sites.last().send("PATCH", path, "{\"a\":\"far\"}".getBytes(UTF_8)).expect(200);
        String merged = "{'n':1.50,'o':{'x':[1, 2],'z':3},'a':'far','b':true}".replace('\'', '"');
        sites.all().forEach(site -> Sites.await(() -> site.get(path).text(), merged::equals));
        assertThat(sites.all().stream()
                        .map(site -> site.get(path).header("ETag"))
                        .distinct())
                .hasSize(1);

        String half = "x".repeat(600_000);
        patch(path, "{'big':'" + half + "'}").expect(200);
        patch(path, "{'bigger':'" + half + "'}").expect(413, "document-too-large");
        patch(path, "{'a':".repeat(65) + "1" + "}".repeat(65)).expect(400, "invalid-document");
        send("PATCH", path, "{}", "Content-Type", "application/json-patch+json").expect(400, "unsupported-header");
        api.delete(path).expect(200);
        patch(path, "{'a':1}").expect(404, "document-not-found");
    }

    @Test
    void theClientCountsEveryVoteAndBatchesKeepTheirOrder() {
        String table = sites.create("votes", 2);
        DecantClient client = sites.cluster().client(sites.cluster().sites().get(0));
        Documents votes = client.documents(table);
        votes.put("k", "{\"n\":0}", WriteOptions.ifAbsent()).execute();
        IntStream.range(0, 20)
                .mapToObj(voter -> CompletableFuture.runAsync(() -> vote(votes), task -> new Thread(task).start()))
                .toList()
                .forEach(CompletableFuture::join);
        assertThat(votes.get("k").execute().orElseThrow().json()).isEqualTo("{\"n\":20}");

        assertThat(client.batch(List.of(
                                Op.patch(table, "j", "{}"),
                                Op.put(table, "j", "{\"a\":1}").ifAbsent().ttl(Duration.ofHours(1)),
                                Op.put(table, "j", "{}").ifAbsent(),
                                Op.patch(table, "j", "{\"b\":2}").ifMatch("*"),
                                Op.delete(table, "j").ifMatch("0"),
                                Op.delete(table, "j").ttl(Duration.ofHours(1)),
                                Op.get(table, "j").ifMatch("*"),
                                Op.get(table, "j").atLeast("1".repeat(32)),
                                Op.get(table, "j")))
                        .execute())
                .extracting(it -> it.status() + Objects.toString(it.json(), ""))
                .containsExactly("404", "200", "412", "200", "412", "400", "400", "503", "200{\"a\":1,\"b\":2}");
    }

    @Test
    void onlyTheHomeTakesAConditionAndTheOthersNameIt() {
        List<String> names = sites.cluster().sites();
        String table = sites.create("homed", 2);
        String path = doc(table, "k");
        assertThat(sites.last().get("/v1/tables/" + table).json().get("home").asText())
                .isEqualTo(names.get(0));

        Api.Answer refused = sites.last().send("PUT", path, "{}".getBytes(UTF_8), "If-None-Match", "*");
        assertThat(refused.expect(409).get("home").asText()).isEqualTo(names.get(0));
        refused.expect(409, "not-home");
        DecantClient abroad = sites.cluster().client(names.get(1));
        assertThatThrownBy(() -> abroad.documents(table)
                        .delete("k", WriteOptions.ifMatch("*"))
                        .execute())
                .isInstanceOfSatisfying(
                        Refused.class, it -> assertThat(it.home()).contains(names.get(0)));
        assertThat(abroad.batch(List.of(
                                Op.put(table, "j", "{}").ifAbsent(),
                                Op.get(table, "j"),
                                Op.put(table, "j", "{}"),
                                Op.patch(table, "j", "{}").ifMatch("*"),
                                Op.patch(table, "j", "{}")))
                        .execute())
                .extracting(it -> it.status() + Objects.toString(it.home(), ""))
                .containsExactly("409" + names.get(0), "404", "200", "409" + names.get(0), "200");
        send("PUT", path, "{}", "If-None-Match", "*").expect(200);

        String shape = "{'placement':'hot','shards':2,'home':'%s'}";
        api.put("/v1/tables/" + table, shape.formatted(names.get(0))).expect(200);
        api.put("/v1/tables/" + table, shape.formatted("any")).expect(409, "table-exists");
        api.put("/v1/tables/homed-nowhere", shape.formatted("nowhere")).expect(400, "invalid-home");
        api.put("/v1/tables/" + table + "/home", "{'home':'" + names.get(1) + "'}")
                .expect(409, "home-exists");
    }

    @Test
    void aTableWithoutAHomeIsGivenOne() {
        List<String> names = sites.cluster().sites();
        String home = names.get(names.size() - 1);
        String table = sites.create("homeless", "{'placement':'hot','shards':2,'home':'any'}");
        String path = "/v1/tables/" + table;
        send("PUT", doc(table, "k"), "{}", "If-None-Match", "*").expect(200);
        api.put(path + "/home", "{'home':'any'}").expect(202);
        for (String wrong : List.of("", "nowhere")) {
            api.put(path + "/home", "{'home':'" + wrong + "'}").expect(400, "invalid-home");
        }

        assertThat(api.put(path + "/home", "{'home':'" + home + "'}")
                        .expect(202)
                        .get("home")
                        .asText())
                .isEqualTo("any");
        Sites.await(() -> api.get(path).json().get("home").asText(), home::equals);

        send("PUT", doc(table, "j"), "{}", "If-None-Match", "*").expect(409, "not-home");
        sites.last()
                .send("PUT", doc(table, "k"), "{}".getBytes(UTF_8), "If-None-Match", "*")
                .expect(412, "condition-failed");
        api.put(path + "/home", "{'home':'" + home + "'}").expect(202);
        api.put(path + "/home", "{'home':'any'}").expect(409, "home-exists");
    }

    private static void vote(Documents votes) {
        while (true) {
            Document read = votes.get("k").execute().orElseThrow();
            try {
                votes.patch(
                                "k",
                                "{\"n\":" + (Api.parse(read.json()).get("n").asInt() + 1) + "}",
                                WriteOptions.ifMatch(read.version()))
                        .execute();
                return;
            } catch (Refused lost) {
                assertThat(lost.code()).isEqualTo("condition-failed");
            }
        }
    }
}
