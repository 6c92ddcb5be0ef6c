package dev.decant.cli;

import static dev.decant.cli.terminal.ExitCode.FAILED;
import static dev.decant.cli.terminal.ExitCode.OK;
import static dev.decant.cli.terminal.ExitCode.REFUSED;
import static dev.decant.cli.terminal.ExitCode.STILL_RUNNING;
import static dev.decant.cli.terminal.ExitCode.USAGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.client.DecantClient;
import dev.decant.client.Document;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.level.Release;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's day, typed against a real cluster. */
@ExtendWith(SharedCluster.class)
@Timeout(300)
class CommandLineIT {
    private final LocalCluster cluster;

    @TempDir
    private Path folder;

    CommandLineIT(LocalCluster cluster) {
        this.cluster = cluster;
    }

    @Test
    void documentsGoInAndComeOutEvenOfADeletedTable() throws IOException {
        List<String> documents = IntStream.range(0, 1_500)
                .mapToObj(n -> "{\"id\":\"é/" + n + "\",\"price\":1.10}")
                .toList();
        Path input = Files.write(folder.resolve("in.jsonl"), documents);
        Path output = folder.resolve("out.jsonl");
        decant("table create shop --placement hot --wait").exits(OK);

        assertThat(decant("doc import shop %s --key id --dry-run", input)
                        .exits(OK)
                        .out())
                .contains("1,500 documents");
        assertThat(decant("doc export shop").exits(OK).out()).isEmpty();
        decant("doc import shop %s --key id", input).exits(OK);
        assertThat(decant("table show shop").exits(OK).out()).containsPattern("about [1-9][0-9.]* kB, \\d+ requests/s");
        decant("doc put shop .. {\"extra\":true}").exits(OK);
        assertThat(decant("doc get shop .. --json")
                        .exits(OK)
                        .json()
                        .at("/doc/extra")
                        .asBoolean())
                .isTrue();
        decant("doc delete shop .. --yes").exits(OK);
        decant("doc get shop ..").exits(REFUSED);

        assertThat(decant("table delete shop").exits(USAGE).err()).contains("--yes");
        decant("table delete shop --dry-run").exits(OK);
        decant("doc get shop é/7").exits(OK);
        decant("table delete shop --yes --wait").exits(OK);
        decant("doc export shop %s", output).exits(REFUSED);
        assertThat(output).doesNotExist();

        decant("doc export shop %s --deleted", output).exits(OK);
        decant("table create shop --placement cold").exits(OK);
        decant("doc import shop %s", output).exits(OK);
        assertThat(decant("doc export shop")
                        .exits(OK)
                        .out()
                        .lines()
                        .map(line -> Document.parse(line).json()))
                .containsExactlyInAnyOrderElementsOf(documents);

        Files.writeString(input, "{\"id\": \"fine\"}\n{\"id\": \"\"}\n");
        assertThat(decant("doc import shop %s --key id", input).exits(FAILED).err())
                .contains("line 2");

        decant("table delete shop --yes").exits(OK);
        assertThat(decant("doc export shop --deleted").exits(USAGE).err()).contains("--id");
        String first =
                decant("table deleted shop --json").exits(OK).json().at("/1/id").asText();
        assertThat(decant("doc export shop --deleted --id %s", first)
                        .exits(OK)
                        .out()
                        .lines())
                .containsExactlyInAnyOrderElementsOf(Files.readAllLines(output));
    }

    @Test
    void aMoveIsHeldPromotedAndRolledBack() {
        decant("table create reviews --placement hot --shards 4").exits(OK);
        decant("doc put reviews r1 {\"stars\":5}").exits(OK);
        assertThat(decant("move start reviews --shards 3").exits(REFUSED).err()).contains("power of two");
        assertThat(decant("move start reviews --placement cold --dry-run")
                        .exits(OK)
                        .out())
                .contains("hot/4", "cold/4");

        decant("move start reviews --shards 4 --dry-run").exits(REFUSED);

        Run held = decant("move start reviews --placement cold --shards 8 --hold --wait --json")
                .exits(OK);
        assertThat(held.json().path("state").asText()).isEqualTo("consistent");
        assertThat(held.err()).contains("100%");
        decant("move watch reviews --timeout 1s").exits(STILL_RUNNING);
        assertThat(decant("move status reviews").out()).contains("waiting for", "yes: decant move cancel reviews");
        assertThat(decant("move list --state consistent").out()).contains("hot/4 -> cold/8");
        decant("move expire reviews --yes").exits(REFUSED);

        decant("move promote reviews --wait").exits(OK);
        assertThat(primaryOf("reviews").path("placement").asText()).isEqualTo("cold");
        decant("move rollback reviews --yes --wait").exits(OK);
        assertThat(primaryOf("reviews").path("placement").asText()).isEqualTo("hot");
        assertThat(decant("move expire reviews --yes --wait").exits(OK).out()).contains("purged");

        decant("repair start reviews --wait").exits(OK);
        assertThat(decant("doc get reviews r1 --site us-west").exits(OK).out()).isEqualTo("{\"stars\":5}\n");
        assertThat(decant("audit reviews").exits(OK).out()).contains("/promote", "/cancel");
    }

    @Test
    void aMoveCollectsInPlaceAndIsWatchedUntilItIsErased() {
        decant("table create leavers --placement hot --shards 1").exits(OK);
        decant("doc put leavers gone {}").exits(OK);
        decant("doc delete leavers gone --yes").exits(OK);
        decant("move start leavers --collect 0s --dry-run").exits(OK);
        decant("move start leavers --collect 0s --hold --wait").exits(OK);
        String undone =
                decant("move status leavers --json").exits(OK).json().get("id").asText();
        decant("move cancel leavers --yes --wait").exits(OK);
        decant("move watch leavers %s --erased --timeout 1m", undone).exits(FAILED);
        decant("move start leavers --collect 0s --retain 0s").exits(OK);

        assertThat(decant("move watch leavers --erased --timeout 5m").exits(OK).out())
                .contains("purged, erased", "hot/1 -> hot/1");
    }

    @Test
    void aBatchIsRolledBackAndExpired() throws IOException {
        decant("table create undo:1 --placement hot").exits(OK);
        decant("table create undo:2 --placement hot").exits(OK);
        Path plan = Files.writeString(
                folder.resolve("undo.plan"), "batch undo\nundo:1 placement=cold\nundo:2 placement=cold retain=0s\n");
        decant("apply %s --wait", plan).exits(OK);
        decant("move watch undo:2 --until purged").exits(OK);
        decant("doc put undo:1 k {\"after\":1}").exits(OK);

        decant("batch rollback undo --dry-run").exits(OK);
        assertThat(decant("batch status undo").out()).doesNotContain("rolled back");
        assertThat(decant("batch rollback undo --yes --wait").exits(FAILED).out())
                .contains("Rolled back 1 table", "Skipped undo:2: the old copy has expired");
        assertThat(primaryOf("undo:1").path("placement").asText()).isEqualTo("hot");
        assertThat(decant("batch status undo").out()).contains("rolled back");

        assertThat(decant("apply %s --wait", plan).exits(FAILED).err()).contains("applied before");
        assertThat(decant("batch watch undo").exits(FAILED).err()).contains("rolled back");
        assertThat(decant("batch pause undo").exits(OK).err()).contains("changes nothing");

        decant("batch expire undo --yes --wait").exits(OK);
        assertThat(decant("table list undo:1").out()).containsPattern("hot/16 +[0-9.]+ k?B +1 ");
        assertThat(decant("doc get undo:1 k").exits(OK).out()).contains("after");
    }

    @Test
    void aTokenIsHeldToItsRateAndShowsAmongTheBusiest() {
        decant("table create busy --placement hot").exits(OK);
        String token = decant("token create greedy --role writer --rate 2/s")
                .exits(OK)
                .out()
                .strip();
        DecantClient greedy = DecantClient.builder()
                .servers(List.of(URI.create(cluster.processes(ClusterProcess.Role.SERVER, "us-west")
                        .get(0)
                        .url()
                        .toString())))
                .token(token)
                .attempts(1)
                .build();

        // That costs over two minutes of its rate.
        greedy.documents("busy")
                .put("k", "{\"a\":\"" + "x".repeat(1_040_000) + "\"}")
                .execute();

        await().atMost(Duration.ofSeconds(100))
                .pollInterval(Duration.ofSeconds(1))
                .untilAsserted(() -> {
                    assertThatThrownBy(() -> greedy.documents("busy").get("k").execute())
                            .hasMessageContaining("over its 2 requests");
                    decant("doc get busy k").exits(OK);
                    assertThat(decant("top --by bytes").exits(OK).out()).contains("busy");
                    assertThat(decant("top tokens --json").exits(OK).json()).anySatisfy(it -> {
                        assertThat(it.path("name").asText()).startsWith("greedy");
                        assertThat(it.path("refusedPerSecond").asDouble()).isPositive();
                    });
                });
    }

    @Test
    void theOldCopyOfAnEarlierMoveIsExpired() {
        decant("table create twice --placement hot --shards 1").exits(OK);
        JsonNode first =
                decant("move start twice --shards 2 --wait --json").exits(OK).json();
        decant("move start twice --shards 4 --retain 0s --wait").exits(OK);

        decant("move expire twice %s --yes --wait", first.get("id").asText()).exits(OK);

        assertThat(decant("table show twice").exits(OK).out())
                .doesNotContain(first.at("/from/id").asText());
    }

    @Test
    void aPlanThatIsAppliedAgainSucceedsOnlyWhileItsTablesAreThere() throws IOException {
        decant("table create again --placement hot --shards 1").exits(OK);
        Path plan = Files.writeString(folder.resolve("again.plan"), "again shards=2\n");
        assertThat(decant("apply %s --wait", plan).exits(OK).err()).doesNotContain("applied before");
        assertThat(decant("apply %s --wait", plan).exits(OK).err()).contains("applied before");

        decant("move start again --shards 1 --wait").exits(OK);
        for (String flags : List.of("", " --wait", " --dry-run")) {
            assertThat(decant("apply %s" + flags, plan).exits(FAILED).err())
                    .contains("applied before", "again is now on hot/1");
        }
    }

    @Test
    void aFeedThatIsNotThereIsNotCalledDeleted() {
        assertThat(decant("feed delete serach --yes").exits(REFUSED).err()).contains("no feed serach");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "doc put dry there {} --if-absent",
                "doc put dry there {} --if-match 00",
                "doc put dry none {} --if-match *",
                "doc put dry none {} --if-match * --if-absent",
                "doc put dry none [1]",
                "doc put dry none {} --ttl 0s",
                "doc patch dry there {} --if-match 00",
                "doc patch dry none {}",
                "doc put dry none {} --if-absent --site us-west",
                "table create dry:2 --placement hot --home nowhere",
                "table set-home dry us-west",
                "doc delete dry none --if-match * --yes",
                "move start dry --shards 2 --retain 99999d",
                "table create dry:2 --placement hot --shards 3",
                "table create dry:2 --placement hot --key-separator 12345678901234567",
                "table delete dry --retain 99999d --yes",
                "feed create Dry",
                "feed create dry --table-prefix other",
                "feed delete none --yes",
                "token create dry --role owner",
                "token create dry --role reader --prefix Dry",
                "token create dry --role reader --expires-in 400d",
                "background hold 11m",
                "background set --node-share 101",
                "placement add Dry --ring hot",
                "placement add dry --ring hot --profile lukewarm",
                "repair start none",
                "repair reopen none --yes",
                "site retire us-east --yes"
            })
    void aDryRunRefusesWhatTheCommandDoes(String command) {
        decant("table create dry --placement hot --shards 1").exits(OK);
        decant("doc put dry there {}").exits(OK);
        decant("feed create dry --table-prefix dry").exits(OK);
        try {
            decant(command).exits(REFUSED);
            decant(command + " --dry-run").exits(REFUSED);
        } finally {
            decant("feed delete dry --yes").exits(OK);
        }
    }

    @Test
    void aDryRunPassesAConditionThatHolds() {
        decant("table create wet --placement hot --shards 1").exits(OK);
        String version = decant("doc put wet there {}").exits(OK).out().strip();

        assertThat(decant("doc put wet there {} --if-match %s --dry-run", version)
                        .exits(OK)
                        .out())
                .contains("Would replace");
        assertThat(decant("doc put wet none {} --if-absent --ttl 1h --dry-run")
                        .exits(OK)
                        .out())
                .contains("Would add");
        decant("doc delete wet there --if-match * --dry-run").exits(OK);
        decant("token create wet --role reader --prefix wet --expires-in 1d --rate 5 --dry-run")
                .exits(OK);
        decant("background set --max-rate 5MB/s --dry-run").exits(OK);
        decant("placement add wet --ring hot --profile cold --dry-run").exits(OK);
        decant("doc get wet there").exits(OK);
        decant("doc get wet none").exits(REFUSED);
    }

    @Test
    void aPlanIsCheckedAppliedOnceAndWatched() throws IOException {
        decant("table create log:1 --placement hot --no-wait").exits(OK);
        decant("table create log:2 --placement hot").exits(OK);
        decant("table create log:1 --placement hot").exits(OK);
        assertThat(decant("table list log: --json").json()).hasSize(2);
        assertThat(decant("plan drain hot --to cold").exits(OK).out()).contains("log:1", "log:2");
        Path plan = folder.resolve("logs.plan");

        Files.writeString(plan, "batch logs\nlog:1 placement=cold\nlog:2 placement=lukewarm\n");
        assertThat(decant("apply %s", plan).exits(REFUSED).err()).contains("line 3");
        Files.writeString(plan, "batch logs\nlog:1 placement=cold\nlog:2 shards=64\n");
        assertThat(decant("apply %s --dry-run", plan).exits(OK).out()).contains("Would start 2 moves");
        decant("batch status logs").exits(REFUSED);

        assertThat(decant("apply %s --wait --json", plan)
                        .exits(OK)
                        .json()
                        .at("/moves/promoted")
                        .asInt())
                .isEqualTo(2);
        assertThat(decant("apply %s --dry-run", plan).exits(OK).out()).contains("applied before");
        assertThat(decant("batch list").exits(OK).out()).contains("logs", "2/2");
        assertThat(primaryOf("log:2").path("shards").asInt()).isEqualTo(64);
        decant("placement remove cold --yes").exits(REFUSED);
    }

    @Test
    void aTokenDoesOnlyWhatItsRoleAllowsUntilRevoked() {
        String token =
                decant("token create intern --role reader").exits(OK).out().strip();

        assertThat(decant("token list").exits(OK).out()).contains("intern").doesNotContain(token);
        decant("table list --token %s", token).exits(OK);
        decant("table create mine --placement hot --token %s", token).exits(REFUSED);
        decant("token revoke intern --yes").exits(OK);
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> decant("table list --token %s", token).exits(REFUSED));
    }

    @Test
    void statusNamesEverySiteAndPlacement() {
        assertThat(decant("status --json").json().path("cluster").asText()).matches("[0-9a-f]{16}");
        assertThat(decant("status").exits(OK).out()).contains("us-east", "us-west", "hot", "cold");
        assertThat(decant("placement list --json").exits(OK).json().findValuesAsText("name"))
                .contains("hot", "cold");
    }

    @Test
    void theLevelIsShownHeldAndResumed() {
        String level = "format level " + FormatLevel.LATEST.code();
        assertThat(decant("level hold").exits(OK).out()).contains(level + ", held");
        assertThat(decant("status").exits(OK).out()).contains(level + ", held", Release.NAME);
        assertThat(decant("level resume").exits(OK).out()).doesNotContain("held");
        assertThat(decant("level show").exits(OK).out().strip()).isEqualTo(level);
        assertThat(decant("node list").exits(OK).out()).contains(Release.NAME);
    }

    private JsonNode primaryOf(String table) {
        return decant("table show %s --json", table).exits(OK).json().path("primary");
    }

    private Run decant(String command, Object... value) {
        return Run.on(cluster, command, value);
    }
}
