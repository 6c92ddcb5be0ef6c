package dev.decant.lab.api;

import static dev.decant.lab.api.Api.doc;
import static dev.decant.lab.api.Sites.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.lab.api.OpenApi.Operation;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** server/README.md. */
abstract class AccessCases {
    private static final List<String> ROLES = List.of("reader", "writer", "operator");

    private static final AtomicInteger NAMES = new AtomicInteger();

    private final Sites sites;
    private final Api api;

    AccessCases(Sites sites) {
        this.sites = sites;
        this.api = sites.first();
    }

    @Test
    void everyCallTakesTheRoleThatTheReferenceNames() {
        Map<String, Api> callers = Map.of("reader", as("reader", ""), "writer", as("writer", ""));
        for (Operation call : api.reference().operations()) {
            String path = call.pathWith("nothing");
            if (call.role().isEmpty()) {
                assertThat(path).isIn("/healthz", "/readyz");
                api.as(null).get(path).expect(200);
                continue;
            }
            api.as(null).send(call.method(), path, new byte[0]).expect(401, "token-missing");
            api.as("guess").send(call.method(), path, new byte[0]).expect(401, "token-invalid");
            callers.forEach((role, caller) -> assertThat(
                            caller.send(call.method(), path, new byte[0]).status() == 403)
                    .as("a %s is refused %s %s", role, call.method(), path)
                    .isEqualTo(ROLES.indexOf(role) < ROLES.indexOf(call.role())));
        }
        api.as("decant_" + "A".repeat(43)).get("/v1/tables").expect(401, "token-invalid");
        api.send("GET", "/v1/tables", new byte[0], "Decant-Site", "elsewhere").expect(421, "wrong-site");
    }

    @Test
    void handshakesThatNeverEndDoNotFillAServer() throws IOException {
        URI server = URI.create(sites.last().url());
        // Two whole records of a hello that claims 32,752 bytes, and most of a third.
        ByteBuffer hello = ByteBuffer.allocate(44_000)
                .put(0, HexFormat.of().parseHex("160301400001007ff0"))
                .put(0x4005, HexFormat.of().parseHex("1603013000"))
                .put(0x700a, HexFormat.of().parseHex("1603014000"));
        List<Socket> strangers = new ArrayList<>();
        try {
            while (strangers.size() < 8000) {
                strangers.add(new Socket(server.getHost(), server.getPort()));
                strangers.get(strangers.size() - 1).getOutputStream().write(hello.array());
            }
            try (Socket client =
                    api.http().sslContext().getSocketFactory().createSocket(server.getHost(), server.getPort())) {
                client.setSoTimeout(60_000);
                client.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                assertThat(client.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
            }
        } finally {
            for (Socket stranger : strangers) {
                stranger.close();
            }
        }
    }

    @Test
    void aTokenThatSendsSlowlyHoldsOnlyItsOwnRoom() throws IOException {
        String table = sites.create("undisturbed", 1);
        URI server = URI.create(api.url());
        byte[] head = "POST /v1/batch HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: 16000000\r\n\r\n{"
                .formatted(as("reader", "other-").token())
                .getBytes(StandardCharsets.US_ASCII);
        List<Socket> slow = new ArrayList<>();
        try {
            while (slow.size() < 40) {
                slow.add(api.http().sslContext().getSocketFactory().createSocket(server.getHost(), server.getPort()));
                slow.get(slow.size() - 1).getOutputStream().write(head);
            }

            Map<String, String> versions = sites.fill(table, 500);
            assertThat(Sites.scan(api, table)).isEqualTo(versions);
        } finally {
            for (Socket socket : slow) {
                socket.close();
            }
        }
    }

    @Test
    void conditionsPatchesListingsAndCollectionsKeepToATokensRoleAndTables() {
        Api mine = as("operator", "ours-");
        Api reader = as("reader", "");
        String table = sites.create("guarded", 1);
        String version =
                api.put(doc(table, "k"), "{}").expect(200).get("version").asText();
        String op = "{'table':'guarded','key':'k',%s}";
        List<String> ops = Stream.of(
                        "'op':'get','atLeast':'" + version + "'",
                        "'op':'patch','doc':{}",
                        "'op':'put','ifMatch':'*','doc':{}",
                        "'op':'delete','ifMatch':'*'",
                        "'op':'put','ttl':'1s','doc':{}")
                .map(op::formatted)
                .toList();

        assertThat(mine.batch(ops)).extracting(it -> it.get("status").asInt()).containsOnly(403);
        assertThat(reader.batch(ops))
                .extracting(it -> it.get("status").asInt())
                .containsExactly(200, 403, 403, 403, 403);
        mine.get(doc(table, "k") + "?atLeast=" + version).expect(403, "forbidden");
        mine.get("/v1/tables/guarded/docs?prefix=p/").expect(403, "forbidden");
        for (Api caller : List.of(mine, reader)) {
            caller.put(doc(table, "k") + "?ttl=1s", "{}").expect(403, "forbidden");
            caller.send("DELETE", doc(table, "k"), new byte[0], "If-Match", "*").expect(403, "forbidden");
            caller.send("PATCH", doc(table, "k"), "{}".getBytes(StandardCharsets.UTF_8))
                    .expect(403, "forbidden");
            caller.post("/v1/tables/guarded/moves", "{'collect':'0s'}").expect(403, "forbidden");
        }
        assertThat(Sites.scan(api, table)).isEqualTo(Map.of("k", version));
    }

    @Test
    void aPrefixKeepsATokenToItsTables() {
        sites.create("mine-1", 1);
        sites.create("theirs", 1);
        Api mine = as("operator", "mine-");

        mine.put(doc("mine-1", "k"), "{}").expect(200);
        mine.get(doc("theirs", "k")).expect(403, "forbidden");
        mine.post("/v1/tables/theirs/moves", "{'shards':2}").expect(403, "forbidden");
        mine.post("/v1/repairs", "{'tables':['theirs']}").expect(403, "forbidden");
        mine.post("/v1/repairs", "{}").expect(403, "forbidden");
        mine.post("/v1/tokens", "{'name':'more','role':'operator'}").expect(403, "forbidden");
        assertThat(mine.all("/v1/tables?limit=1", "tables"))
                .extracting(it -> it.get("name").asText())
                .containsExactly("mine-1");
        assertThat(mine.all("/v1/tables?prefix=theirs", "tables")).isEmpty();
        assertThat(mine.all("/v1/moves?limit=100", "moves")).isEmpty();

        List<String> ops = List.of(
                "{'op':'get','table':'mine-1','key':'k'}",
                "{'op':'get','table':'theirs','key':'k'}",
                "{'op':'delete','table':'mine-1','key':'k'}");
        assertThat(as("reader", "mine-").batch(ops))
                .extracting(it -> it.get("status").asInt())
                .containsExactly(200, 403, 403);
    }

    @Test
    void aPrefixHidesMetricsAddressesAndOtherTablesRepairs() {
        sites.create("own-1", 1);
        sites.create("owned-by-others", 1);
        Api own = as("reader", "own-");

        own.get("/metrics").expect(403, "forbidden");
        await(() -> api.get("/v1/status").text(), it -> it.contains("127."));
        assertThat(own.get("/v1/status").expect(200).toString())
                .contains("hot", "\"traffic\":null")
                .doesNotContain("127.");
        own.get(repairOf("'own-1'")).expect(200);
        own.get(repairOf("'owned-by-others'")).expect(404, "repair-not-found");
        own.get(repairOf("'own-1','owned-by-others'")).expect(404, "repair-not-found");
    }

    private String repairOf(String tables) {
        return "/v1/repairs/"
                + api.post("/v1/repairs", "{'tables':[" + tables + "]}")
                        .expect(202)
                        .get("id")
                        .asText();
    }

    @Test
    void aTokenKeepsItsNameInEverySiteUntilItExpires() {
        api.post("/v1/tokens", "{'name':'lasting','role':'reader','expiresIn':'90d'}")
                .expect(201);
        sites.last().post("/v1/tokens", "{'name':'lasting','role':'writer'}").expect(409, "token-exists");

        String wanted = "{'name':'brief','role':'reader','expiresIn':'1s'}";
        String secret = api.post("/v1/tokens", wanted).expect(201).get("token").asText();
        await(() -> sites.last().as(secret).get("/v1/status").status(), it -> it == 401);
        api.post("/v1/tokens", wanted).expect(201);
    }

    @Test
    void aTokenLastsAYearAtMostAndCannotBeChanged() {
        String wanted = "{'name':'yearly','role':'reader','expiresIn':'%s'}";
        api.post("/v1/tokens", wanted.formatted("367d")).expect(400);
        String path = "/v1/tokens/"
                + api.post("/v1/tokens", wanted.formatted("366d"))
                        .expect(201)
                        .get("id")
                        .asText();

        for (String method : List.of("PUT", "PATCH", "POST")) {
            api.send(method, path, "{\"role\":\"operator\"}".getBytes(UTF_8)).expect(405, "method-not-allowed");
        }
    }

    @Test
    void aRevokedTokenStopsInEverySiteAndNoSecretIsOnRecord() {
        JsonNode issued =
                api.post("/v1/tokens", "{'name':'leaked','role':'reader'}").expect(201);
        String secret = issued.get("token").asText();
        sites.all()
                .forEach(server ->
                        await(() -> server.as(secret).get("/v1/status").status(), it -> it == 200));

        api.delete("/v1/tokens/" + secret).expect(404, "token-not-found");
        api.delete("/v1/tokens/" + issued.get("id").asText()).expect(200);

        api.as(secret).get("/v1/status").expect(401, "token-invalid");
        sites.all()
                .forEach(server ->
                        await(() -> server.as(secret).get("/v1/status").status(), it -> it == 401));
        assertThat(api.get("/v1/tokens").text()).contains("leaked").doesNotContain(secret);
        assertThat(api.all("/v1/audit?limit=1000", "entries").toString())
                .contains("leaked")
                .doesNotContain(secret);
        assertThat(sites.linesWith(secret) + sites.linesWith(api.token())).isZero();
    }

    /** The answer is too large for any buffer, so the batch goes only as fast as its client reads. */
    @Test
    void aLongBatchStopsWhenItsTokenIsRevoked() throws IOException {
        String table = sites.create("revoked-midway", 1);
        api.put(doc(table, "large"), "{'text':'" + "x".repeat(900_000) + "'}").expect(200);
        JsonNode issued =
                api.post("/v1/tokens", "{'name':'midway','role':'writer'}").expect(201);
        String op = "{\"op\":\"%s\",\"table\":\"revoked-midway\",\"key\":\"large\"}";
        String body = "{\"ops\":[" + (op.formatted("get") + ",").repeat(200) + op.formatted("delete") + "]}";
        String head =
                "POST /v1/batch HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                        .formatted(issued.get("token").asText(), body.length());
        URI server = URI.create(api.url());

        try (Socket client =
                api.http().sslContext().getSocketFactory().createSocket(server.getHost(), server.getPort())) {
            client.setSoTimeout(60_000);
            client.getOutputStream().write((head + body).getBytes(UTF_8));
            assertThat(client.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
            api.delete("/v1/tokens/" + issued.get("id").asText()).expect(200);
            client.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
        api.get(doc(table, "large")).expect(200);
    }

    @Test
    void whatAnOperatorDidIsOnRecordInEverySite() {
        Api alice = as("operator", "");
        alice.put("/v1/tables/audited", "{'placement':'hot','shards':2}").expect(202);
        alice.put("/v1/tables/audited", "{'placement':'hot','shards':3}").expect(400);

        List<JsonNode> entries = await(
                () -> sites.last().all("/v1/audit?limit=1&table=audited", "entries"),
                seen -> seen.stream().filter(it -> it.hasNonNull("status")).count() == 2);
        assertThat(entries).extracting(it -> it.get("status").asInt()).containsExactly(400, 202);
        assertThat(entries.get(1).get("actor").asText()).startsWith("test-operator");
        assertThat(entries.get(1).get("action").asText()).isEqualTo("PUT /v1/tables/audited");
        assertThat(api.all("/v1/audit?limit=50", "entries")).containsAll(entries);
    }

    @Test
    void restoreOpsAreOnRecordForEachTable() {
        List<String> tables = List.of(sites.create("restored-1", 1), sites.create("restored-2", 1));
        String op = "{'op':'restore','table':'%s','key':'k','version':'%s','doc':'{}'}";
        String version = "0".repeat(15) + "1" + "f".repeat(16);
        assertThat(api.batch(
                        tables.stream().map(it -> op.formatted(it, version)).toList()))
                .extracting(it -> it.get("status").asInt())
                .containsOnly(200);

        for (String table : tables) {
            assertThat(api.all("/v1/audit?table=" + table, "entries").toString())
                    .contains("POST /v1/batch", "restoreOps");
        }
    }

    @Test
    void rubbishSentToAnyCallIsRefusedAndChangesNothing() {
        String table = sites.create("fuzzed", 2);
        Map<String, String> versions = sites.fill(table, 5);
        JsonNode before = api.get("/v1/tables/fuzzed").json().get("storages");
        List<String> values = List.of(
                "null",
                "-1",
                "3",
                "1e400",
                "99999999999999999999",
                "\"\"",
                "\"\\u0000\"",
                "\"-1s\"",
                "\"9999999999999d\"",
                "[]",
                "[null]",
                "[[]]",
                "{}",
                "{\"a\":null}",
                "\"\\ud800\"",
                "\"" + "x".repeat(3000) + "\"");
        List<String> fields =
                List.of("placement", "shards", "retain", "hold", "tables", "ops", "name", "role", "plan", "kind");
        List<String> queries = List.of("limit", "cursor", "state", "prefix", "retain", "segment", "segments", "table");
        List<String> junk = List.of("%00", "%ff", "-1", "AAAAAA", "%F0%9F%8D%B7", "9".repeat(30), "x".repeat(2000));
        Random random = new Random(1);

        for (Operation call : api.reference().operations()) {
            for (int i = 0; i < 25; i++) {
                String path = call.pattern().replace("{table}", table).replaceAll("\\{\\w+}", pick(random, junk));
                String query = "?" + pick(random, queries) + "=" + pick(random, junk) + "&retain=" + pick(random, junk);
                String body = "{\"%s\":%s".formatted(pick(random, fields), pick(random, values))
                        + (call.pattern().endsWith("{key}") || i % 5 == 0 ? "" : "}");
                Api.Answer answer = api.send(call.method(), path + query, body.getBytes(UTF_8));
                assertThat(answer.status())
                        .as(() -> answer.response() + " " + body + " " + answer.text())
                        .isLessThan(500);
            }
        }
        assertThat(Sites.scan(api, table)).isEqualTo(versions);
        assertThat(api.get("/v1/tables/fuzzed").json().get("storages")).isEqualTo(before);
    }

    private static String pick(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private Api as(String role, String prefix) {
        String wanted = "{'name':'test-%s-%3$d','role':'%1$s','prefix':'%2$s'}"
                .formatted(role, prefix, NAMES.incrementAndGet());
        return api.as(api.post("/v1/tokens", wanted).expect(201).get("token").asText());
    }
}
