package dev.decant.lab.api;

import static dev.decant.lab.api.Sites.await;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** docs/moving.md. */
abstract class BatchCases {
    private final Sites sites;
    private final LocalCluster cluster;
    private final Api api;

    BatchCases(Sites sites) {
        this.sites = sites;
        this.cluster = sites.cluster();
        this.api = sites.first();
    }

    @Test
    void aNewPlacementIsFilledByABatchThatOutlivesItsMoversThenDrainedAndRemoved() {
        Map<String, String> versions = sites.fill(sites.create("guest-1", 2), 300);
        sites.create("guest-2", 1);
        sites.repair("guest-1");
        api.put("/v1/placements/annex", "{'ring':'hot'}").expect(202);

        String plan = "batch in\nguest-1 placement=annex retain=0s\nguest-2 placement=annex retain=0s";
        api.put("/v1/background", "{'maxBytesPerSecond':1}").expect(200);
        apply(api, plan).expect(202);
        apply(sites.last(), plan).expect(202);
        api.put("/v1/background", "{'maxBytesPerSecond':1,'finishWithin':'1m'}").expect(409, "cannot-finish");
        sites.last().post("/v1/batches/in/pause", "").expect(202);
        List<ClusterProcess> movers =
                cluster.processes(ClusterProcess.Role.MOVER, cluster.sites().get(0));
        movers.forEach(mover -> cluster.kill(mover.name()));
        api.put("/v1/background", "{'maxBytesPerSecond':null}").expect(200);
        api.post("/v1/batches/in/resume", "").expect(202);
        movers.forEach(mover -> cluster.start(mover.name()));
        movers.forEach(mover -> cluster.awaitReady(mover.name()));
        awaitPurged("in");

        sites.all().forEach(server -> assertThat(Sites.scan(server, "guest-1")).isEqualTo(versions));
        api.delete("/v1/placements/annex").expect(409, "placement-not-empty");

        JsonNode drain =
                api.post("/v1/plans", "{'kind':'drain','placement':'annex'}").expect(200);
        assertThat(drain.get("moves").asInt()).isEqualTo(2);
        String edited = drain.get("plan").asText().replace("placement=hot", "placement=hot retain=0s");
        awaitPurged(apply(api, edited).expect(202).get("name").asText());
        api.delete("/v1/placements/annex").expect(202);
        await(
                () -> sites.last().get("/v1/placements").expect(200),
                it -> !it.toString().contains("annex"));
        sites.all().forEach(server -> assertThat(Sites.scan(server, "guest-1")).isEqualTo(versions));
    }

    @Test
    void aPlacementWithABucketIsAnArchive() {
        api.put("/v1/placements/vault", "{'ring':'hot','bucket':'none'}").expect(400, "unknown-bucket");
        for (String wrong : List.of("'bucket':''", "'profile':'archive'", "'bucket':'main','profile':'cold'")) {
            api.put("/v1/placements/vault", "{'ring':'hot'," + wrong + "}").expect(400);
        }

        JsonNode added = api.put("/v1/placements/vault", "{'ring':'hot','bucket':'main'}")
                .expect(202);

        assertThat(added.get("profile").asText()).isEqualTo("archive");
        assertThat(added.get("bucket").asText()).isEqualTo("main");
        api.put("/v1/placements/vault", "{'ring':'hot','profile':'cold'}").expect(409, "placement-exists");
        api.delete("/v1/placements/vault").expect(202);
    }

    @Test
    void anotherSiteCanUseANewPlacementAtOnceAndThenItCannotBeRemoved() {
        api.put("/v1/placements/loft", "{'ring':'hot','profile':'cold'}").expect(202);
        sites.last().put("/v1/tables/lodger", "{'placement':'loft','shards':1}").expect(202);

        api.delete("/v1/placements/loft").expect(409, "placement-not-empty");
        JsonNode table = await(() -> api.get("/v1/tables/lodger").json(), it -> it.hasNonNull("primary"));
        assertThat(table.at("/primary/placement").asText()).isEqualTo("loft");

        api.delete("/v1/tables/lodger?retain=0s").expect(202);
        await(() -> api.delete("/v1/placements/loft").status(), it -> it == 202);
    }

    @Test
    void theRefusalAndThePlanNameADeletedTableThatAPlacementRetains() {
        api.put("/v1/placements/cellar", "{'ring':'hot','profile':'cold'}").expect(202);
        api.put("/v1/tables/bygone", "{'placement':'cellar','shards':1}").expect(202);
        await(() -> api.get("/v1/tables/bygone").json(), it -> it.hasNonNull("primary"));
        api.delete("/v1/tables/bygone?retain=10s").expect(202);

        assertThat(api.delete("/v1/placements/cellar").expect(409).get("detail").asText())
                .contains("deleted table bygone");
        assertThat(api.post("/v1/plans", "{'kind':'drain','placement':'cellar'}")
                        .expect(200)
                        .get("plan")
                        .asText())
                .contains("deleted table bygone");
        await(() -> api.delete("/v1/placements/cellar").status(), it -> it == 202);
    }

    @Test
    void aPolicyArchivesWhatIsIdleAndNotPinned() {
        List.of("stale:a", "stale:b").forEach(name -> sites.create(name, 1));
        assertThat(sites.last()
                        .put("/v1/tables/stale:b/pin", "")
                        .expect(200)
                        .get("pinned")
                        .asBoolean())
                .isTrue();
        String policy =
                "{'kind':'archive','tablePrefix':'stale:','idle':'2s','every':'5s','to':'cold','retain':'0s','dryRun':%s}";

        assertThat(api.put("/v1/policies/tidy", policy.formatted(true))
                        .expect(200)
                        .get("cooldown")
                        .asText())
                .isEqualTo("7d");
        JsonNode run = await(
                () -> sites.last().get("/v1/policies/tidy").expect(200).get("lastRun"),
                it -> it.path("moves").size() + it.path("skipped").size() == 2);
        assertThat(run.get("moves").toString() + run.get("skipped") + run.get("batch"))
                .isEqualTo("[\"stale:a\"][{\"table\":\"stale:b\",\"why\":\"it is pinned\"}]null");

        sites.last().put("/v1/policies/tidy", policy.formatted(false)).expect(200);
        await(
                () -> api.get("/v1/tables/stale:a").expect(200),
                it -> it.at("/primary/placement").asText().equals("cold"));
        assertThat(api.get("/v1/policies").expect(200).at("/policies/0/name").asText())
                .isEqualTo("tidy");
        api.delete("/v1/policies/tidy").expect(200);

        api.get("/v1/policies/tidy").expect(404, "policy-not-found");
        assertThat(api.get("/v1/tables?prefix=stale:").expect(200).findValuesAsText("pinned"))
                .containsExactly("false", "true");
        assertThat(api.delete("/v1/tables/stale:b/pin").expect(200).get("move").isNull())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        {}                                            | kind
        {'kind':'drain'}                              | kind
        {'kind':'archive'}                            | idle
        {'kind':'archive','idle':'soon'}              | idle
        {'kind':'archive','idle':'1d','to':'nowhere'} | to
        {'kind':'archive','idle':'1d','rate':5}       | rate
        {'kind':'warm','to':'cold'}                   | to
        {'kind':'warm','rate':0}                      | rate
        {'kind':'rebalance','every':'4s'}             | every
        {'kind':'rebalance','window':'1-6'}           | window
        {'kind':'rebalance','maxBytesPerDay':-1}      | maxBytesPerDay
        {'kind':'rebalance','tablePrefix':'A b'}      | tablePrefix
        {'kind':'rebalance','nightly':true}           | nightly
        """)
    void aBadPolicyIsRefusedByTheNameOfItsField(String body, String field) {
        Api.Answer answer = api.put("/v1/policies/bad", body);
        answer.expect(400, "invalid-body");
        assertThat(answer.json().get("detail").asText()).contains("\"" + field + "\"");
    }

    @Test
    void tablesAreFoundByTheirSizeTheirNodeAndTheirNamesAndAHotKeyIsNamed() {
        sites.create("find:a-little", 1);
        sites.fill(sites.create("find:b-lot", 2), 200);
        api.put("/v1/tables/find:b-lot/docs/star", "{}").expect(200);
        String node = cluster.processes(
                        ClusterProcess.Role.STORAGE, cluster.sites().get(0))
                .get(0)
                .name();

        JsonNode first = await(
                () -> api.get("/v1/tables?prefix=find:&sort=size&limit=1&node=" + node)
                        .expect(200),
                it -> it.at("/tables/0/bytes").asLong() > 0);
        assertThat(first.at("/tables/0/name").asText()).isEqualTo("find:b-lot");
        assertThat(api.get("/v1/tables?prefix=find:&sort=size&cursor="
                                + first.get("cursor").asText())
                        .expect(200)
                        .findValuesAsText("name"))
                .containsExactly("find:a-little");
        assertThat(api.get("/v1/tables?contains=a-litt").expect(200).findValuesAsText("name"))
                .containsExactly("find:a-little");
        api.get("/v1/tables?sort=age").expect(400, "invalid-sort");
        api.get("/v1/tables?node=none").expect(400, "invalid-node");
        await(
                () -> {
                    sites.last().get("/v1/tables/find:b-lot/docs/star");
                    return api.get("/v1/tables/find:b-lot/top-keys").expect(200);
                },
                it -> it.at("/keys/0/key").asText().equals("star"));
    }

    @Test
    void whatIsWrongIsRefusedAndNamed() {
        Api.Answer bad = apply(api, "# mine\nnowhere placement=cold\nother shards=3");
        bad.expect(400, "bad-plan");
        assertThat(bad.json().get("problems").findValuesAsText("line")).containsExactly("2", "3");

        apply(api, "# nothing").expect(400, "bad-plan");
        api.get("/v1/batches/none").expect(404, "batch-not-found");
        api.post("/v1/plans", "{'kind':'archive'}").expect(400, "invalid-body");
        api.post("/v1/plans", "{'kind':'drain','placement':'none'}").expect(400, "invalid-placement");
        api.put("/v1/background", "{'maxBytesPerSecond':0}").expect(400, "invalid-body");
        api.put("/v1/background", "{'finishWithin':'1h'}").expect(409, "cannot-finish");
        api.put("/v1/placements/x", "{'ring':'unknown'}").expect(400, "invalid-placement");
        api.put("/v1/placements/catalog", "{'ring':'hot'}").expect(400, "invalid-placement");
        api.put("/v1/placements/cold", "{'ring':'hot','profile':'hot'}").expect(409, "placement-exists");
        api.delete("/v1/placements/none").expect(404, "placement-not-found");
    }

    @Test
    void noCallMakesAProcessConnectToARingOfTheCallersChoosing() throws IOException {
        try (ServerSocketChannel thief = ServerSocketChannel.open()) {
            thief.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .configureBlocking(false);
            int port = thief.socket().getLocalPort();
            String ring = cluster.sites().stream()
                    .map(site -> "'%s':['127.0.0.1:%d']".formatted(site, port))
                    .collect(joining(",", "{'ring':'mine','contactPoints':{", "}}"));

            Api.Answer answer = api.put("/v1/placements/trap", ring);

            assertThat(thief.accept()).isNull();
            answer.expect(400, "invalid-body");
        }
    }

    private static Api.Answer apply(Api server, String plan) {
        return server.post(
                "/v1/batches", Api.JSON.createObjectNode().put("plan", plan).toString());
    }

    private void awaitPurged(String batch) {
        await(
                () -> sites.last().get("/v1/batches/" + batch).expect(200),
                it -> it.at("/moves/purged").asInt() == 2);
    }
}
