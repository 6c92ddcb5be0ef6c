package dev.decant.lab.api;

import static dev.decant.lab.api.Api.doc;
import static dev.decant.lab.api.Sites.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** "Tables and moves" in docs/api.md. */
abstract class MoveCases {
    private final Sites sites;
    private final Api api;

    MoveCases(Sites sites) {
        this.sites = sites;
        this.api = sites.first();
    }

    @Test
    void aHoldOfBackgroundWorkStopsAMoveBeforeMirroringAndNoRequest() {
        String table = sites.create("waiting", 4);
        api.post("/v1/background/hold", "{'for':'11m'}").expect(400, "invalid-body");
        api.post("/v1/background/hold", "{'for':'10m'}").expect(200);
        Map<String, String> versions = sites.fill(table, 100);
        JsonNode move = api.post("/v1/tables/waiting/moves", "{'placement':'cold','retain':'0s'}")
                .expect(202);

        JsonNode stopped = await(
                () -> api.get(Sites.pathOf(move)).expect(200),
                it -> it.get("waitingFor").asText().contains("hold"));
        assertThat(stopped.get("state").asText()).isIn("queued", "created");
        assertThat(api.get("/v1/background").expect(200).get("heldForMillis").asLong())
                .isPositive();

        api.post("/v1/background/hold", "{'for':'0s'}").expect(200);
        sites.awaitState(move, "purged");
        assertThat(Sites.scan(api, table)).isEqualTo(versions);
    }

    @Test
    void aHeldMovePassesEveryStateAndACursorOutlivesIt() {
        String table = sites.create("held", 4);
        Map<String, String> versions = sites.fill(table, 300);
        JsonNode firstPage = api.get("/v1/tables/held/docs?limit=100").expect(200);
        String wanted = "{'placement':'cold','shards':32,'retain':'0s','hold':true}";
        JsonNode move = api.post("/v1/tables/held/moves", wanted, "Idempotency-Key", "once")
                .expect(202);

        assertThat(api.post("/v1/tables/held/moves", wanted, "Idempotency-Key", "once")
                        .expect(202)
                        .get("id"))
                .isEqualTo(move.get("id"));
        api.post("/v1/tables/held/moves", wanted).expect(409, "move-in-progress");
        api.post("/v1/tables/held/moves", wanted.replace("32", "64"), "Idempotency-Key", "once")
                .expect(409, "idempotency-key-reused");

        JsonNode held = sites.awaitState(move, "consistent");
        assertThat(held.get("waitingFor").asText()).contains("promote");
        assertThat(held.get("promotedEverywhere").asBoolean()).isFalse();
        assertThat(api.get("/v1/tables/held").json().get("primary")).isEqualTo(move.get("from"));
        assertThat(api.all("/v1/moves?state=consistent&prefix=held", "moves")).hasSize(1);
        versions.put(
                "late",
                api.put(doc(table, "late"), "{}").expect(200).get("version").asText());

        sites.last().post(Sites.pathOf(move) + "/promote", "").expect(202);
        JsonNode purged = sites.awaitState(move, "purged");
        assertThat(purged.get("promotedEverywhere").asBoolean()).isTrue();
        for (String field : List.of("undoable", "cancellable")) {
            assertThat(List.of(held, purged))
                    .extracting(it -> it.get(field).asBoolean())
                    .containsExactly(true, false);
        }
        assertThat(purged.get("timeline").findValuesAsText("step"))
                .contains("created", "mirroring", "copied", "promoted", "expired", "dropped", "purged");
        assertThat(api.get("/v1/tables/held").json().get("storages")).containsExactly(move.get("to"));
        api.post(Sites.pathOf(move) + "/cancel", "").expect(409, "old-copy-expired");

        sites.repair(table);
        sites.all().forEach(server -> assertThat(Sites.scan(server, table)).isEqualTo(versions));
        List<JsonNode> docs = new ArrayList<>(sites.last()
                .all(
                        "/v1/tables/held/docs?limit=100",
                        "docs",
                        firstPage.get("cursor").asText()));
        firstPage.get("docs").forEach(docs::add);
        Map<String, String> scanned = Sites.versionsOf(docs);
        scanned.remove("late");
        versions.remove("late");
        assertThat(scanned).isEqualTo(versions);
    }

    @Test
    void aPausedMoveStaysWhereItIs() {
        sites.create("paused", 8);
        JsonNode move =
                api.post("/v1/tables/paused/moves", "{'shards':1,'hold':true}").expect(202);
        sites.awaitState(move, "consistent");

        assertThat(api.post(Sites.pathOf(move) + "/pause", "")
                        .expect(202)
                        .get("paused")
                        .asBoolean())
                .isTrue();
        sites.all()
                .forEach(server -> await(
                        () -> server.get(Sites.pathOf(move)).json(),
                        it -> it.path("paused").asBoolean()));
        api.post(Sites.pathOf(move) + "/promote", "").expect(202);
        sites.create("paused-meanwhile", 1);
        assertThat(api.get(Sites.pathOf(move)).json().get("state").asText()).isEqualTo("consistent");

        api.post(Sites.pathOf(move) + "/resume", "").expect(202);
        sites.awaitState(move, "promoted");
    }

    @Test
    void aMoveCanBeRolledBackAgainUnlessTheCallMayBeALateRepeat() {
        String table = sites.create("twice", 2);
        Map<String, String> versions = sites.fill(table, 50);
        JsonNode move = api.post("/v1/tables/twice/moves", "{'shards':4}").expect(202);
        JsonNode latest = move;
        for (int undone = 0; undone < 2; undone++) {
            sites.awaitState(latest, "promoted");
            latest = api.post(Sites.pathOf(latest) + "/cancel", "").expect(202);
        }
        sites.awaitState(latest, "promoted");

        api.post(Sites.pathOf(move) + "/cancel", "", "Idempotency-Key", "late").expect(409, "already-cancelled");
        JsonNode again = api.post(Sites.pathOf(move) + "/cancel", "").expect(202);
        assertThat(again.get("to")).isEqualTo(move.get("from"));
        sites.awaitState(again, "promoted");
        assertThat(Sites.scan(api, table)).isEqualTo(versions);
    }

    @Test
    void aCancelPurgesTheAbandonedCopyAtOnce() {
        String table = sites.create("cancelled", 2);
        Map<String, String> versions = sites.fill(table, 50);
        JsonNode move = api.post("/v1/tables/cancelled/moves", "{'placement':'cold','hold':true}")
                .expect(202);
        sites.awaitState(move, "consistent");

        JsonNode cancel = api.post(Sites.pathOf(move) + "/cancel", "").expect(202);
        assertThat(cancel.get("to")).isEqualTo(move.get("from"));
        sites.awaitState(cancel, "purged");

        assertThat(api.get(Sites.pathOf(move)).json().get("state").asText()).isEqualTo("superseded");
        api.post(Sites.pathOf(move) + "/promote", "").expect(409, "move-superseded");
        assertThat(api.get("/v1/tables/cancelled").json().get("storages")).containsExactly(move.get("from"));
        assertThat(Sites.scan(api, table)).isEqualTo(versions);
    }

    @Test
    void aRollbackKeepsWhatWasWrittenAfterThePromotion() {
        String table = sites.create("rolled-back", 2);
        Map<String, String> versions = sites.fill(table, 50);
        JsonNode move =
                api.post("/v1/tables/rolled-back/moves", "{'placement':'cold'}").expect(202);
        sites.awaitState(move, "promoted");
        versions.put(
                "after",
                api.put(doc(table, "after"), "{}").expect(200).get("version").asText());
        String gone = versions.keySet().iterator().next();
        api.delete(doc(table, gone)).expect(200);
        versions.remove(gone);

        JsonNode rollback = api.post(Sites.pathOf(move) + "/cancel", "").expect(202);
        assertThat(sites.awaitState(rollback, "promoted").get("retain").asText())
                .isEqualTo("1d");

        assertThat(api.get("/v1/tables/rolled-back").json().get("primary")).isEqualTo(move.get("from"));
        assertThat(Sites.scan(api, table)).isEqualTo(versions);
    }

    @Test
    void aDeletedTableCanBeExportedAndItsNameBeginsEmpty() {
        String table = sites.create("deleted", 2);
        Map<String, String> versions = sites.fill(table, 20);

        api.delete("/v1/tables/deleted?retain=1h").expect(202);
        sites.all()
                .forEach(server -> await(() -> server.get("/v1/tables/deleted").status(), it -> it == 404));
        api.put(doc(table, "k"), "{}").expect(404, "table-not-found");
        assertThat(api.all("/v1/tables?prefix=deleted", "tables")).isEmpty();
        assertThat(Sites.versionsOf(api.all("/v1/tables/deleted/docs?deleted=true", "docs")))
                .isEqualTo(versions);
        assertThat(Sites.versionsOf(api.all("/v1/tables/deleted/docs?deleted=true&primaryOnly=true", "docs")))
                .isEqualTo(versions);
        api.get("/v1/tables/deleted/docs?primaryOnly=true").expect(400, "invalid-primaryOnly");

        sites.create(table, 4);
        sites.all().forEach(server -> assertThat(Sites.scan(server, table)).isEmpty());
    }

    @Test
    void whatNamesATableByIdTouchesNoLaterOneOfItsName() {
        String table = sites.create("reused", 2);
        String path = "/v1/tables/reused";
        Map<String, String> first = sites.fill(table, 20);
        String id = api.get(path).json().get("id").asText();
        String cursor = api.get(path + "/docs?limit=5").json().get("cursor").asText();
        sites.awaitState(
                api.post(path + "/moves?tableId=" + id, "{'shards':4,'retain':'0s'}")
                        .expect(202),
                "purged");
        sites.all()
                .forEach(server ->
                        assertThat(server.get(path).json().get("id").asText()).isEqualTo(id));
        api.delete(path + "?retain=1h&id=" + id).expect(202);
        sites.create(table, 1);
        Map<String, String> second = sites.fill(table, 10);

        api.delete(path + "?retain=0s&id=" + id).expect(404, "table-not-found");
        api.delete(path + "?retain=0s&id=").expect(400, "invalid-table-id");
        api.delete("/v1/tables/other?id=" + id).expect(400, "invalid-table-id");
        api.post(path + "/moves?tableId=" + id, "{'shards':8}").expect(404, "table-not-found");
        api.get(path + "/docs?cursor=" + cursor).expect(404, "table-not-found");
        api.get(path + "/docs?tableId=" + id).expect(404, "table-not-found");
        api.put(doc(table, "late") + "?tableId=" + id, "{}").expect(404, "table-not-found");
        assertThat(api.batch(List.of("{'op':'put','table':'reused','tableId':'" + id + "','key':'late','doc':{}}")))
                .allMatch(it -> it.get("status").asInt() == 404);
        assertThat(Sites.scan(api, table)).isEqualTo(second);

        api.delete(path + "?retain=0s&id=" + api.get(path).json().get("id").asText())
                .expect(202);
        assertThat(api.get(path + "/deleted").expect(200).findValuesAsText("id"))
                .containsExactly(id);
        assertThat(Sites.versionsOf(api.all(path + "/docs?limit=7&deleted=true&tableId=" + id, "docs")))
                .isEqualTo(first);
    }

    @Test
    void aDeletionsKeyKeepsItsFirstAnswer() {
        String path = "/v1/tables/deleted-once";
        api.send("DELETE", path, new byte[0], "Idempotency-Key", "early").expect(404, "table-not-found");
        sites.create("deleted-once", 1);
        api.send("DELETE", path + "?retain=0s", new byte[0], "Idempotency-Key", "one")
                .expect(202);
        sites.all().forEach(server -> await(() -> server.get(path).status(), it -> it == 404));
        sites.create("deleted-once", 1);
        String id = api.get(path).json().get("id").asText();

        for (Api server : List.of(api, sites.last())) {
            server.send("DELETE", path, new byte[0], "Idempotency-Key", "early").expect(404, "table-not-found");
            server.send("DELETE", path + "?retain=0s", new byte[0], "Idempotency-Key", "\"one\"")
                    .expect(202);
            for (String other : List.of("?retain=1h", "?retain=0s&id=" + id)) {
                server.send("DELETE", path + other, new byte[0], "Idempotency-Key", "one")
                        .expect(409, "idempotency-key-reused");
            }
            assertThat(server.get(path).expect(200).get("id").asText()).isEqualTo(id);
        }
    }

    @Test
    void whatCannotBeDoneIsRefusedByName() {
        sites.create("shaped", 2);
        api.put("/v1/tables/shaped", "{'placement':'hot','shards':2}").expect(200);
        api.put("/v1/tables/shaped", "{'placement':'hot','shards':4}").expect(409, "table-exists");
        api.put("/v1/tables/never", "{'placement':'warm','shards':4}").expect(400, "unknown-placement");
        api.put("/v1/tables/never", "{'placement':'hot','shards':131072}").expect(400, "invalid-shards");
        api.put("/v1/tables/never", "{'placement':'hot','shards':'4'}").expect(400, "invalid-body");
        api.get("/v1/tables/never").expect(404, "table-not-found");
        api.delete("/v1/tables/shaped?retain=soon").expect(400, "invalid-retain");
        api.post("/v1/tables/shaped/moves", "{'shards':2}").expect(400, "same-shape");
        api.post("/v1/tables/shaped/moves", "{'shards':4,'holt':true}").expect(400, "invalid-body");
        api.get("/v1/tables/shaped/moves/abc").expect(404, "move-not-found");
        api.get("/v1/repairs/abc").expect(404, "repair-not-found");
        assertThat(api.get("/v1/tables/shaped").json().get("move").isNull()).isTrue();
    }
}
