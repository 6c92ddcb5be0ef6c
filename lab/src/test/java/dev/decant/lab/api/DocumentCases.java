package dev.decant.lab.api;

import static dev.decant.lab.api.Api.doc;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.lab.load.ReviewDocuments;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** "Documents" in docs/api.md. */
abstract class DocumentCases {
    private static final int MIB = 1 << 20;

    private final Sites sites;
    private final Api api;

    DocumentCases(Sites sites) {
        this.sites = sites;
        this.api = sites.first();
    }

    @Test
    void aDocumentComesBackByteForByteAndVersionsOnlyGrow() {
        String path = doc(sites.create("bytes", 4), "k");
        byte[] odd = " {\"b\" : 1.50E+400,\r\n\t\"b\":\"\\u00e9é🍷\"}\n".getBytes(UTF_8);
        api.get(path).expect(404, "document-not-found");

        String first = api.send("PUT", path, odd).expect(200).get("version").asText();
        assertThat(api.get(path).response().body()).isEqualTo(odd);
        assertThat(api.get(path).header("ETag")).isEqualTo("\"" + first + "\"");

        String second = api.delete(path).expect(200).get("version").asText();
        api.get(path).expect(404, "document-not-found");
        assertThat(second).isGreaterThan(first);
        assertThat(api.delete(path).expect(200).get("version").asText()).isGreaterThan(second);
    }

    @Test
    void aReadOfTheVersionThatTheClientHasSendsNoDocument() {
        String path = doc(sites.create("cached", 1), "k");
        api.put(path, "{}").expect(200);
        String old = api.get(path).header("ETag");
        api.put(path, "{}").expect(200);
        String tag = api.get(path).header("ETag");

        for (String known : List.of(tag, "W/" + tag, old + ", " + tag, "*")) {
            Api.Answer answer = api.send("GET", path, new byte[0], "If-None-Match", known);
            assertThat(answer.status() + " " + answer.header("ETag")).isEqualTo("304 " + tag);
        }
        api.send("GET", path, new byte[0], "If-None-Match", old).expect(200);
        api.delete(path).expect(200);
        api.send("GET", path, new byte[0], "If-None-Match", tag).expect(404, "document-not-found");
    }

    @Test
    void noCallIgnoresWhatItCannotDo() {
        String table = sites.create("strict", 1);
        byte[] empty = "{}".getBytes(UTF_8);
        for (OpenApi.Operation call : api.reference().operations()) {
            String path = call.pathWith(table);
            api.send(call.method(), path + "?expires=1h", new byte[0]).expect(400, "invalid-query");
            boolean writesDocument =
                    !call.method().equals("GET") && call.pattern().endsWith("/docs/{key}");
            api.send(call.method(), path, new byte[0], writesDocument ? "If-Unmodified-Since" : "If-Match", "\"1\"")
                    .expect(400, "unsupported-condition");
            if (!call.role().isEmpty()) {
                boolean isDocument = writesDocument && !call.method().equals("DELETE");
                api.send(call.method(), path, (isDocument ? "[]" : "{\"ttl\":1}").getBytes(UTF_8))
                        .expect(400);
            }
        }
        api.send("PATCH", doc(table, "k") + "?ttl=1h", empty).expect(400, "invalid-query");
        api.send("PUT", doc(table, "k"), empty, "Idempotency-Key", "1").expect(400, "unsupported-header");
        api.get("/v1/tables/strict/docs?prefix=a").expect(400, "invalid-prefix");
        api.get("/v1/tables/strict/docs?limit=1&limit=2").expect(400, "invalid-query");
        api.delete("/v1/tables/strict?retain").expect(400, "invalid-retain");
        api.post("/v1/plans", "{'kind':'rebalance','to':'cold'}").expect(400, "invalid-body");
        assertThat(api.batch(List.of(
                        "{'op':'put','table':'strict','key':'k','doc':{},'ifVersion':'1'}",
                        "{'op':'put','table':'strict','key':'k','key':'j','doc':{}}",
                        op("delete", table, "k", "{}"))))
                .extracting(it -> it.get("status") + " " + it.get("code").asText())
                .containsOnly("400 invalid-op");
        assertThat(Sites.scan(api, table)).isEmpty();
    }

    @Test
    void whatTakesEffectEachTimeRefusesAnIdempotencyKey() {
        List<String> names = List.of(
                "issueToken",
                "startRepair",
                "pauseMove",
                "resumeMove",
                "pauseBatch",
                "resumeBatch",
                "holdBackground",
                "setBackground",
                "addPlacement",
                "removePlacement");

        assertThat(api.reference().operations())
                .filteredOn(
                        call -> names.contains(call.details().get("operationId").asText()))
                .hasSameSizeAs(names)
                .allSatisfy(
                        call -> api.send(call.method(), call.pathWith("nothing"), new byte[0], "Idempotency-Key", "1")
                                .expect(400, "unsupported-header"));
    }

    @Test
    void everyGetAnswersAHeadAndEveryAnswerSaysWhereItCameFrom() {
        assertThat(api.reference().operations())
                .filteredOn(call -> call.method().equals("GET"))
                .isNotEmpty()
                .allSatisfy(call -> {
                    Api.Answer got = api.get(call.pathWith("nothing"));
                    Api.Answer head = api.send("HEAD", call.pathWith("nothing"), new byte[0]);

                    assertThat(head.status()).isEqualTo(got.status());
                    for (Api.Answer answer : List.of(got, head)) {
                        assertThat(answer.header("Date")).endsWith("GMT");
                        assertThat(answer.header("Decant-Site"))
                                .isEqualTo(sites.cluster().sites().get(0));
                        assertThat(answer.header("X-Request-Id")).isNotEmpty();
                        assertThat(answer.header("Cache-Control"))
                                .as(call.pattern())
                                .isEqualTo("no-store");
                    }
                });
        api.get("/v1/nothing").expect(404, "unknown-path");
        api.delete("/v1/status").expect(405, "method-not-allowed");
    }

    @Test
    void anOpGetsWhatItsSingleCallDoes() {
        record Step(String op, String query, List<String> headers, String fields, String doc, String answer) {}
        String table = sites.create("alike", 2);
        String never = "1".repeat(32);
        List<String> none = List.of();
        List<String> ifThere = List.of("If-Match", "*");
        List<String> ifAbsent = List.of("If-None-Match", "*");
        List<String> ifOther = List.of("If-Match", '"' + never + '"');

        for (Step step : List.of(
                new Step("get", "", none, "", "", "404document-not-found"),
                new Step("patch", "", none, "", "{}", "404document-not-found"),
                new Step("put", "", ifThere, ",'ifMatch':'*'", "{}", "412condition-failed"),
                new Step("put", "", none, "", "[]", "400invalid-document"),
                new Step("put", "", none, "", ofBytes(MIB + 1), "413document-too-large"),
                new Step("put", "?ttl=0s", none, ",'ttl':'0s'", "{}", "400invalid-ttl"),
                new Step("put", "?ttl=1h", ifAbsent, ",'ttl':'1h','ifNoneMatch':'*'", "{}", "200"),
                new Step("put", "", ifAbsent, ",'ifNoneMatch':'*'", "{}", "412condition-failed"),
                new Step("get", "?atLeast=" + never, none, ",'atLeast':'" + never + "'", "", "503not-yet"),
                new Step("patch", "", ifOther, ",'ifMatch':'" + never + "'", "{}", "412condition-failed"),
                new Step("patch", "", ifThere, ",'ifMatch':'*'", "{}", "200"),
                new Step("get", "", none, "", "", "200"),
                new Step("delete", "", ifThere, ",'ifMatch':'*'", "", "200"),
                new Step("delete", "", ifThere, ",'ifMatch':'*'", "", "412condition-failed"),
                new Step("delete", "", none, "", "", "200"))) {
            Api.Answer single = api.send(
                    step.op().toUpperCase(Locale.ROOT),
                    doc(table, "single") + step.query(),
                    step.doc().replace('\'', '"').getBytes(UTF_8),
                    step.headers().toArray(String[]::new));
            JsonNode result = api.batch(List.of(
                            op(step.op(), table, "op", (step.doc().isEmpty() ? "null" : step.doc()) + step.fields())))
                    .get(0);

            assertThat(List.of(
                            single.status() + single.json().path("code").asText(),
                            result.get("status") + result.path("code").asText()))
                    .as(step.op() + step.fields())
                    .containsOnly(step.answer());
        }
    }

    @Test
    void everyServerTakesAKeyWhateverItHints() {
        String path = doc(sites.create("hinted", 4), "k");
        for (Api server : sites.all()) {
            Api.Answer put = server.send("PUT", path, "{}".getBytes(UTF_8), "Decant-Beside", "?");
            String version = put.expect(200).get("version").asText();

            assertThat(put.header("Decant-Beside")).isNotEmpty();
            sites.all()
                    .forEach(other -> Sites.await(
                            () -> other.get(path + "?atLeast=" + version).status(), it -> it == 200));
        }
    }

    @Test
    void aRestoredDocumentKeepsItsVersionAndYieldsToAGreaterOne() {
        String table = sites.create("restored", 1);
        String old = "0".repeat(15) + "1" + "f".repeat(16);
        String restore = "{'op':'restore','table':'restored','key':'%s','version':'%s','doc':%s}";
        String newer = api.put(doc(table, "b"), "{}").expect(200).get("version").asText();

        assertThat(api.batch(List.of(
                        restore.formatted("a", old, "' {}\\n'"),
                        restore.formatted("b", old, "'{}'"),
                        restore.formatted("c", "7" + "f".repeat(31), "'{}'"),
                        restore.formatted("c", old, "'[]'"),
                        restore.formatted("c", old, "{}"),
                        restore.formatted("c", old, "{}").replace("'restore'", "'put'"))))
                .extracting(it -> it.path("code").asText())
                .containsExactly("", "", "invalid-version", "invalid-document", "invalid-document", "invalid-op");
        String writer = api.post("/v1/tokens", "{'name':'restorer','role':'writer'}")
                .expect(201)
                .get("token")
                .asText();
        assertThat(api.as(writer)
                        .batch(List.of(restore.formatted("c", old, "'{}'")))
                        .findValuesAsText("code"))
                .containsExactly("forbidden");
        assertThat(api.all("/v1/tables/restored/docs?exact=true", "docs"))
                .extracting(it -> it.get("version").asText() + it.get("doc").textValue())
                .containsExactlyInAnyOrder(old + " {}\n", newer + "{}");
    }

    @Test
    void aRestoreCannotGiveAVersionAnotherText() {
        String table = sites.create("rewritten", 1);
        String version =
                api.put(doc(table, "k"), "{}").expect(200).get("version").asText();
        String restore = "{'op':'restore','table':'rewritten','key':'k','version':'" + version + "','doc':'%s'}";

        assertThat(api.batch(List.of(restore.formatted("{}"), restore.formatted("{ }"))))
                .extracting(it -> it.path("code").asText())
                .containsExactly("", "version-taken");
    }

    @Test
    void allTriesWithOneReservationAreOneWriteAndNoneCanBeForged() {
        String table = sites.create("reserved", 1);
        String first = api.put(doc(table, "k"), "{}").expect(200).get("version").asText();
        String reservation = api.post("/v1/tables/reserved/reservations/k", "")
                .expect(200)
                .get("reservation")
                .asText();
        String path = doc(table, "k") + "?reservation=" + reservation;

        String version = api.put(path, "{'n':1}").expect(200).get("version").asText();
        api.put(doc(table, "k"), "{'n':2}").expect(200);

        assertThat(version).isGreaterThan(first);
        assertThat(api.put(path, "{'n':1}").expect(200).get("version").asText()).isEqualTo(version);
        assertThat(api.delete(path).expect(200).get("version").asText()).isNotEqualTo(version);
        assertThat(api.get(doc(table, "k")).expect(200).get("n").asInt()).isEqualTo(2);
        api.put(doc(table, "j") + "?reservation=" + reservation, "{}").expect(400, "invalid-reservation");
        for (int i = 0; i < reservation.length(); i++) {
            char[] forged = reservation.toCharArray();
            forged[i] = forged[i] == 'A' ? 'B' : 'A';
            api.delete(doc(table, "k") + "?reservation=" + new String(forged)).expect(400, "invalid-reservation");
        }
    }

    @Test
    void aGetOfARepeatedBatchNeverShowsTheWriteThatFollowsIt() {
        String table = sites.create("repeated-swaps", 1);
        for (String write : List.of("put", "delete", "patch")) {
            api.put(doc(table, write), "{'n':1}").expect(200);
            String reservation = api.batch(List.of(op("reserve", table, write, "null")))
                    .findValuesAsText("reservation")
                    .get(0);
            String text = (write.equals("delete") ? "null" : "{'n':2}") + ",'reservation':'" + reservation + "'";
            String body = "{'ops':[" + op("get", table, write, "null") + "," + op(write, table, write, text) + "]}";

            JsonNode first =
                    api.post("/v1/batch?reserved=true", body).expect(200).get("results");
            JsonNode again =
                    api.post("/v1/batch?reserved=true", body).expect(200).get("results");

            assertThat(first.at("/0/doc/n").asInt()).isEqualTo(1);
            assertThat(again.at("/0/code").asText()).isEqualTo("reservation-overtaken");
            assertThat(again.get(1)).isEqualTo(first.get(1));
            assertThat(again.at("/1/status").asInt()).isEqualTo(200);
        }
    }

    @Test
    void aBatchsReservationsForOneKeyRiseInOrder() {
        String table = sites.create("reserved-ops", 1);
        // Far ahead of every clock, so that only the order of the ops can tell their versions apart.
        String ahead = "{'op':'restore','table':'reserved-ops','key':'k','version':'%s','doc':'{}'}";
        api.batch(List.of(ahead.formatted("001" + "0".repeat(29))));
        List<String> reservations = api.batch(Collections.nCopies(20, op("reserve", table, "k", "null")))
                .findValuesAsText("reservation");
        List<String> puts = IntStream.range(0, 20)
                .mapToObj(n -> op("put", table, "k", "{'n':" + n + "},'reservation':'" + reservations.get(n) + "'"))
                .toList();
        String body = "{'ops':[" + String.join(",", puts) + "," + op("delete", table, "k", "null") + "]}";

        JsonNode results = api.post("/v1/batch?reserved=true", body).expect(200);

        assertThat(results.findValuesAsText("version")).hasSize(20).isSorted();
        assertThat(results.findValuesAsText("code")).containsExactly("invalid-op");
        assertThat(api.post("/v1/batch?reserved=true", body).expect(200)).isEqualTo(results);
        assertThat(api.get(doc(table, "k")).expect(200).get("n").asInt()).isEqualTo(19);
    }

    @Test
    void repeatedGetsOfABatchSeeTheWritesBetweenThem() {
        String table = sites.create("repeated-gets", 1);
        String get = op("get", table, "k", "null");
        List<String> ops = new ArrayList<>(List.of(get, get));
        for (int n = 1; n <= 3; n++) {
            ops.add(op("put", table, "k", "{'n':" + n + "}"));
            ops.addAll(List.of(get, op("get", table, "other", "null"), get));
        }

        JsonNode results = api.batch(ops);

        assertThat(results.findValuesAsText("n")).containsExactly("1", "1", "2", "2", "3", "3");
        assertThat(results.findValuesAsText("code")).hasSize(5).containsOnly("document-not-found");
    }

    @Test
    void reservationsTakeNoRoomFromABatch() {
        fillABatchToTheByte(sites.create("reserved-room", 1), "");
    }

    @Test
    void reservationsWithDigestsTakeNoRoomFromABatch() {
        // The digest of a plain delete.
        String digest = "8312fecf8f1d20f309cd338f4e312c8e9bd795086751b1b4f7e8f3cecd6ab312";
        fillABatchToTheByte(sites.create("digested-room", 1), ",'digest':'" + digest + "'");
    }

    private void fillABatchToTheByte(String table, String moreFieldsOfAReserve) {
        List<String> reserves = IntStream.range(0, 1000)
                .mapToObj(n -> op("reserve", table, "k" + n, "null" + moreFieldsOfAReserve))
                .toList();
        List<String> reservations = api.batch(reserves).findValuesAsText("reservation");
        List<String> deletes = IntStream.range(0, 1000)
                .mapToObj(n -> op("delete", table, "k" + n, "null,'reservation':'" + reservations.get(n) + "'"))
                .toList();
        String body = "{'ops':[" + String.join(",", deletes) + "]}";
        int without = body.replaceAll(",'reservation':'[^']*'", "").length();
        String full = body + " ".repeat(16 * MIB - without);

        assertThat(api.post("/v1/batch?reserved=true", full).expect(200).findValuesAsText("version"))
                .hasSize(1000);
        api.post("/v1/batch?reserved=true", full + " ").expect(413, "batch-too-large");
        api.post("/v1/batch", full).expect(413, "batch-too-large");
    }

    @Test
    void anyKeyIsItsOwnKey() {
        String table = sites.create("keys:a.b", 2);
        List<String> keys = List.of(
                "a/b",
                "a%2Fb",
                ".",
                "..",
                "../x",
                "/",
                "a+b",
                "a b",
                "?#",
                "\0",
                "\"\\",
                "é",
                "e\u0301",
                "🍷".repeat(256));
        keys.forEach(key -> api.put(doc("keys%3Aa.b", key), "{'n':" + keys.indexOf(key) + "}")
                .expect(200));

        keys.forEach(
                key -> assertThat(api.get(doc(table, key)).expect(200).get("n").asInt())
                        .isEqualTo(keys.indexOf(key)));
        assertThat(Sites.scan(api, table).keySet()).containsExactlyInAnyOrderElementsOf(keys);
        assertThat(api.get("/v1/tables/" + table + "/docs/a+b").json().get("n").asInt())
                .isEqualTo(keys.indexOf("a+b"));
    }

    @Test
    void badInputIsNamedAndChangesNothing() {
        String table = sites.create("refusals", 1);
        api.get(doc("missing", "k")).expect(404, "table-not-found");
        api.put(doc("missing", "k"), "{}").expect(404, "table-not-found");
        api.put(doc("Upper", "k"), "{}").expect(400, "invalid-table");
        api.put(doc(table, ""), "{}").expect(400, "invalid-key");
        api.put(doc(table, "k".repeat(1025)), "{}").expect(400, "invalid-key");
        api.put(doc(table, "k") + "%ff", "{}").expect(400, "invalid-key");
        api.put(doc(table, "k"), "[]").expect(400, "invalid-document");
        api.put(doc(table, "k"), ofBytes(MIB + 1)).expect(413, "document-too-large");
        for (String query :
                List.of("limit=0", "limit=1001", "limit=x", "segments=0", "segment=2&segments=2", "cursor=x")) {
            api.get("/v1/tables/refusals/docs?" + query).expect(400, "invalid-" + query.split("=")[0]);
        }
        String put = op("put", table, "k", "{}");
        api.post("/v1/batch", "{'ops':[" + put + ",]}").expect(400, "invalid-body");
        api.post("/v1/batch", "{'ops':[" + (put + ",").repeat(1000) + put + "]}")
                .expect(413, "batch-too-large");
        api.post("/v1/batch", "{'ops':[" + put + " ".repeat(16 * MIB) + "]}").expect(413, "batch-too-large");

        assertThat(Sites.scan(api, table)).isEmpty();
    }

    @Test
    void inABatchOpsOnOneKeyApplyInOrderAndAnInvalidOneFailsAlone() {
        String table = sites.create("ops", 4);
        String body = String.join(
                ",",
                op("put", table, "a", "{'n':1}"),
                op("get", table, "a", "null"),
                op("put", table, "a", "{'n':'\u00ff'}"),
                op("put", table, "\\ud83c", "{}"),
                op("put", table, "a", ofBytes(MIB + 1)),
                op("put", table, "a", "7"),
                op("merge", table, "a", "{}"),
                "[{}]",
                op("get", "missing", "a", "null"),
                op("put", table, "\\u0061", "{'n':2}"),
                op("get", table, "a", "null"),
                op("delete", table, "a", "null"),
                op("get", table, "a", "null"));
        JsonNode results = api.send(
                        "POST",
                        "/v1/batch",
                        ("{'ops':[" + body + "]}").replace('\'', '"').getBytes(ISO_8859_1))
                .expect(200)
                .get("results");

        assertThat(results)
                .extracting(it -> it.get("status") + " " + it.path("code").asText() + it.path("doc"))
                .containsExactly(
                        "200 ",
                        "200 {\"n\":1}",
                        "400 invalid-document",
                        "400 invalid-key",
                        "413 document-too-large",
                        "400 invalid-document",
                        "400 invalid-op",
                        "400 invalid-op",
                        "404 table-not-found",
                        "200 ",
                        "200 {\"n\":2}",
                        "200 ",
                        "404 document-not-found");
        assertThat(results.get(1).get("version")).isEqualTo(results.get(0).get("version"));
        assertThat(api.batch(List.of())).isEmpty();
        assertThat(api.batch(Collections.nCopies(1000, op("get", "Bad", "a", "null"))))
                .hasSize(1000);
    }

    @Test
    void theLargestDocumentsPassThroughBatchesAndScans() {
        String table = sites.create("large", 1);
        api.put(doc(table, "0"), ofBytes(MIB)).expect(200);
        List<String> puts = IntStream.range(1, 15)
                .mapToObj(n -> op("put", table, "" + n, ofBytes(MIB)))
                .toList();
        assertThat(api.batch(puts)).allMatch(it -> it.has("version"));

        List<String> gets = IntStream.range(0, 20)
                .mapToObj(n -> op("get", table, "" + n % 15, "null"))
                .toList();
        assertThat(api.batch(gets))
                .hasSize(20)
                .allMatch(it -> it.path("doc").toString().length() == MIB);
        assertThat(Sites.scan(api, table)).hasSize(15);
    }

    @Test
    void segmentsOfAnyCountCoverATableOnce() {
        String table = sites.create("segments", 16);
        Map<String, String> versions = sites.fill(table, 200);
        IntStream.range(0, 20).forEach(n -> {
            api.delete(doc(table, ReviewDocuments.key(n))).expect(200);
            versions.remove(ReviewDocuments.key(n));
        });
        for (int segments : new int[] {1, 3, 16, 37}) {
            List<JsonNode> docs = new ArrayList<>();
            for (int segment = 0; segment < segments; segment++) {
                docs.addAll(api.all(
                        "/v1/tables/segments/docs?limit=7&segments=" + segments + "&segment=" + segment, "docs"));
            }
            assertThat(Sites.versionsOf(docs)).isEqualTo(versions);
        }
        JsonNode page =
                api.get("/v1/tables/segments/docs?limit=7&segments=2&segment=0").expect(200);
        assertThat(page.get("docs")).hasSizeLessThanOrEqualTo(7);
        api.get("/v1/tables/segments/docs?segments=2&segment=1&cursor="
                        + page.get("cursor").asText())
                .expect(400, "invalid-cursor");
    }

    @Test
    void batchesOfSmallDocumentsAndThenLargeOnesAreAllAnswered() {
        String table = sites.create("skewed", 1);
        sites.fill(table, 400);
        String large = ofBytes(1 << 20);
        List<String> gets = new ArrayList<>();
        for (int n = 0; n < 400; n++) {
            if (n >= 336) {
                api.put(doc(table, ReviewDocuments.key(n)), large).expect(200);
            }
            gets.add(op("get", table, ReviewDocuments.key(n), "null").replace(",'doc':null", ""));
        }
        api.batch(gets.subList(0, 336));

        List<CompletableFuture<List<JsonNode>>> batches = IntStream.range(0, 6)
                .mapToObj(n -> CompletableFuture.supplyAsync(
                        () -> api.batch(gets).findValues("status"), task -> new Thread(task).start()))
                .toList();

        batches.forEach(batch -> assertThat(batch.join()).hasSize(400).allMatch(status -> status.asInt() == 200));
    }

    private static String op(String op, String table, String key, String doc) {
        return "{'op':'%s','table':'%s','key':'%s','doc':%s}".formatted(op, table, key, doc);
    }

    private static String ofBytes(int bytes) {
        return "{'x':'" + "x".repeat(bytes - 8) + "'}";
    }
}
