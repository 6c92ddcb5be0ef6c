package dev.decant.cli;

import static dev.decant.cli.terminal.ExitCode.FAILED;
import static dev.decant.cli.terminal.ExitCode.OK;
import static dev.decant.cli.terminal.ExitCode.REFUSED;
import static dev.decant.cli.terminal.ExitCode.STILL_RUNNING;
import static dev.decant.cli.terminal.ExitCode.UNREACHABLE;
import static dev.decant.cli.terminal.ExitCode.USAGE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.decant.cli.terminal.ExitCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How commands end when a server fails them at a chosen moment. Once one has changed something, it is not "refused". */
@Timeout(120)
class ExitCodesTest {
    private static final String STORAGE = "{'id':'s','placement':'hot','shards':1}";
    private static final String READY = "{'name':'t','id':'1','primary':" + STORAGE + "}";
    private static final String CREATING = "{'name':'t','id':'1'}";
    private static final String MOVE = "{'id':'m','table':'t','timeline':[],'progress':{},'state':";
    private static final String RESERVED = "200 {'results':[{'status':200,'reservation':'r1'}]}";
    private static final String CHANGE =
            "200 {'changes':[{'table':'t','tableId':'1','key':'k','version':'1','doc':{}}],'ack':'a','caughtUp':false}";
    private static final String REVOKED = "401 {'code':'token-invalid'}";
    private static final String NO_TABLE = "404 {'code':'table-not-found'}";

    private final Map<String, Queue<String>> script = new ConcurrentHashMap<>();
    private final List<String> batches = new CopyOnWriteArrayList<>();
    private final List<String> calls = new CopyOnWriteArrayList<>();
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    @TempDir
    private Path folder;

    ExitCodesTest() throws IOException {
        server.createContext("/", this::answer);
        server.start();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void anImportIsRefusedOnlyUntilItHasWritten() throws IOException {
        // Each line fills a batch, and one key keeps to one lane.
        String line = "{\"key\":\"k\",\"doc\":{\"text\":\"" + "x".repeat((1 << 20) - 11) + "\"}}";
        Path input = Files.write(folder.resolve("in"), List.of(line, line));
        answers("GET /v1/tables/t", "200 " + READY);

        answers("POST /v1/batch", REVOKED);
        decant("doc import t " + input).exits(REFUSED);
        answers("POST /v1/batch", RESERVED, "200 {'results':[{'status':200}]}", REVOKED);
        decant("doc import t " + input).exits(FAILED);
    }

    @Test
    void anImportIsNotRefusedIfAnotherBatchMayHaveBeenStored() throws IOException {
        // "d" takes the first lane, whose failure is the one that is reported.
        Path input =
                Files.write(folder.resolve("in"), List.of("{\"key\":\"d\",\"doc\":{}}", "{\"key\":\"e\",\"doc\":{}}"));
        answers("GET /v1/tables/t", "200 " + READY);
        answers("POST /v1/batch", REVOKED);
        answers("POST /v1/batch e", RESERVED, "503 {}", REVOKED);

        decant("doc import t " + input).exits(FAILED);
    }

    @Test
    void norIfTheAnswerToAnotherBatchWasSpoiled() throws IOException {
        Path input =
                Files.write(folder.resolve("in"), List.of("{\"key\":\"d\",\"doc\":{}}", "{\"key\":\"e\",\"doc\":{}}"));
        answers("GET /v1/tables/t", "200 " + READY);
        answers("POST /v1/batch", REVOKED);

        for (String spoiled : List.of("<html>", "{'results':[{'sta", "{}", "{'results':[]}")) {
            answers("POST /v1/batch e", RESERVED, "200 " + spoiled);
            decant("doc import t " + input).exits(FAILED);
        }
        answers("POST /v1/batch e", RESERVED, REVOKED);
        decant("doc import t " + input).exits(REFUSED);
    }

    @Test
    void anImportThatIsOnlyPacedOutwaitsTheTriesOfItsClient() throws IOException {
        Path input = Files.writeString(folder.resolve("in"), "{\"key\":\"k\",\"doc\":{}}");
        answers("GET /v1/tables/t", "200 " + READY);
        answers(
                "POST /v1/batch",
                Stream.concat(
                                Stream.generate(() -> "429 {'code':'overloaded','detail':'busy'}")
                                        .limit(8),
                                Stream.of(RESERVED, "200 {'results':[{'status':200}]}"))
                        .toArray(String[]::new));

        assertThat(decant("doc import t " + input).exits(OK).err()).contains("waiting: busy");
        assertThat(batches).hasSize(10);
    }

    @Test
    void anImportSendsAFailedOpAgainAsTheSameWriteAndFailsIfThatIsRefused() throws IOException {
        Path input = Files.writeString(folder.resolve("in"), "{\"key\":\"k\",\"doc\":{}}");
        answers("GET /v1/tables/t", "200 " + READY);
        answers(
                "POST /v1/batch",
                RESERVED,
                "200 {'results':[{'status':503}]}",
                "200 {'results':[{'status':404,'code':'table-not-found'}]}");

        assertThat(decant("doc import t " + input).exits(FAILED).err()).contains("line 1");
        assertThat(batches).hasSize(3);
        assertThat(batches.get(2)).contains("r1").isEqualTo(batches.get(1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{",
                "{'key':'\u00ff','doc':{}}",
                "{'key':true,'doc':{}}",
                "{'key':1.5,'doc':{}}",
                "{'key':'a','key':'b','doc':{}}",
                "{'doc':{'a':1},'doc':{},'key':'a'}"
            })
    void anImportStoresAllThatComesBeforeABadLineAndNamesIt(String bad) throws IOException {
        String lines = "{'key':'good','doc':{}}\n" + bad + "\n{'key':'later','doc':{}}\n";
        Path input = Files.writeString(folder.resolve("in"), lines.replace('\'', '"'), ISO_8859_1);
        answers("GET /v1/tables/t", "200 " + READY);
        answers("POST /v1/batch", RESERVED);

        assertThat(decant("doc import t " + input).exits(FAILED).err()).contains("line 2 ", "after 1 document");
        assertThat(batches).hasSize(2).allMatch(it -> it.contains("good") && !it.contains("later"));
    }

    @Test
    void anImportAndAnExportNameTheTableThatTheyFoundAndFailOnceItIsGone() throws IOException {
        Path input = Files.writeString(folder.resolve("in"), "{\"key\":\"k\",\"doc\":{}}");
        Path output = folder.resolve("out");
        answers("GET /v1/tables/t", "200 " + READY, "200 " + READY.replace("'1'", "'2'"));
        answers("POST /v1/batch", RESERVED, "200 {'results':[{'status':404,'code':'table-not-found'}]}");
        decant("doc import t " + input).exits(FAILED);

        answers("GET /v1/tables/t", "200 " + READY, "200 " + READY.replace("'1'", "'2'"));
        answers("GET /v1/tables/t/docs", "200 {'docs':[{'key':'a','doc':{}}],'cursor':'c'}", NO_TABLE);
        decant("doc export t " + output).exits(REFUSED);

        assertThat(batches).hasSize(2).allMatch(it -> it.contains("\"tableId\":\"1\""));
        assertThat(calls).filteredOn(it -> it.contains("/docs")).isNotEmpty().allMatch(it -> it.contains("tableId=1"));
        assertThat(output).doesNotExist();
    }

    @Test
    void aFeedsChangeIsAcknowledgedOnlyOnceItIsPrinted() throws IOException {
        String change =
                "200 {'changes':[{'table':'t','tableId':'1','key':'changed','version':'1','doc':{}}],'ack':'a','caughtUp':false}";
        String none = "200 {'changes':[],'ack':'a','caughtUp':%s}";
        answers("GET /v1/feeds/f/changes", change, none.formatted(false), change, none.formatted(true));
        answers("POST /v1/feeds/f/acks", "200 {'name':'f'}");
        Writer closed = Writer.nullWriter();
        closed.close();
        String[] words = wordsOf("feed read f");

        assertThat(Decant.commandLine(words).setOut(new PrintWriter(closed)).execute(words))
                .isEqualTo(FAILED.code());
        assertThat(calls).noneMatch(it -> it.contains("/acks"));

        assertThat(Run.of(words).exits(OK).out()).contains("changed");
        assertThat(calls).containsOnlyOnce("POST /v1/feeds/f/acks");
    }

    @Test
    void aFeedsReadIsRefusedOnlyUntilItHasAcknowledged() {
        answers("GET /v1/feeds/f/changes", CHANGE, REVOKED);
        answers("POST /v1/feeds/f/acks", "200 {'name':'f'}");

        decant("feed read f").exits(FAILED);
        decant("feed read f").exits(REFUSED);
    }

    @Test
    void norIsItRefusedAfterAnAckThatMayHaveCounted() {
        answers("GET /v1/feeds/f/changes", CHANGE);
        answers("POST /v1/feeds/f/acks", "503 {'code':'unavailable'}", REVOKED);

        decant("feed read f").exits(UNREACHABLE);
    }

    @Test
    void aWaitForANewSiteFailsIfThatIsRetired() throws IOException {
        Path nodes = Files.writeString(folder.resolve("founding.json"), """
                {"catalogRing": "r", "placements": [],
                 "nodes": [{"name": "n", "site": "west", "ring": "r", "rack": "a", "address": "h:1"}]}""");
        String sites = " {'sites':[{'name':'west','state':'%s'}],'waitingFor':[]}";
        answers("PUT /v1/sites/west", 202 + sites.formatted("joining"));

        answers("GET /v1/sites", 200 + sites.formatted("retired"));
        assertThat(decant("site add west --wait --nodes " + nodes).exits(FAILED).err())
                .contains("is retired");
        answers("GET /v1/sites", 200 + sites.formatted("active"));
        decant("site add west --wait --nodes " + nodes).exits(OK);
    }

    @Test
    void anEmptyPrefixGivesNoTokenForAllTables() {
        answers("POST /v1/tokens", "201 {'id':'i','token':'secret'}");

        decant("token create shop --role reader --prefix=").exits(USAGE);
        assertThat(calls).isEmpty();
        decant("token create shop --role reader").exits(OK);
    }

    @Test
    void aWaitForAMoveFailsIfAnotherTakesOverOrItsTableGoes() {
        answers("GET /v1/tables/t", "200 " + READY);
        answers("POST /v1/tables/t/moves", "202 " + MOVE + "'queued'}");

        for (String end : List.of("200 " + MOVE + "'superseded'}", NO_TABLE)) {
            answers("GET /v1/tables/t/moves/m", end);
            assertThat(decant("move start t --shards 2 --wait").exits(FAILED).err())
                    .containsPattern("took over|table-not-found");
        }
    }

    @Test
    void aWaitAfterTheResumeOfAReleasedMoveLastsUntilEverySiteHasPromotedIt() {
        String held = MOVE + "'consistent','hold':true,'released':true,'sites':['east','west']}";
        String here = "{'step':'promoted','site':'east'}";
        String promoted = held.replace("consistent", "promoted");
        answers("GET /v1/tables/t", "200 {'name':'t','move':" + held + "}");
        answers("POST /v1/tables/t/moves/m/resume", "202 " + held);
        answers(
                "GET /v1/tables/t/moves/m",
                "200 " + promoted.replace("[]", "[" + here + "]"),
                "200 " + promoted.replace("[]", "[" + here + "," + here.replace("east", "west") + "]"));

        decant("move resume t --wait --json").exits(OK);

        assertThat(calls).filteredOn("GET /v1/tables/t/moves/m"::equals).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rollback", "cancel"})
    void aRollbackThatIsRepeatedDoesNotUndoItself(String kind) {
        String back = MOVE
                + "'promoted','undoable':true,'kind':'%s','from':%s,'to':%s}"
                        .formatted(kind, STORAGE.replace("'s'", "'new'"), STORAGE);
        answers("GET /v1/tables/t", "200 {'name':'t','move':" + back + "}");
        answers("GET /v1/tables/t/moves/m", "200 " + back);
        answers("POST /v1/tables/t/moves/m/cancel", "202 " + back);

        assertThat(decant("move rollback t -y --json").exits(REFUSED).out()).contains("decant move cancel t m");
        assertThat(calls).allMatch(it -> it.startsWith("GET"));
        decant("move rollback t m -y --json").exits(OK);
        assertThat(calls).contains("POST /v1/tables/t/moves/m/cancel");
    }

    @Test
    void aBatchsCancelIsNotDoneUntilEverySiteHasDoneIt() {
        String batch = " {'name':'b','state':'%s','moves':{'total':1,'%s':1},'progress':{},'problems':[]}";
        String cancelling = batch.formatted("cancelling", "moving");
        answers("POST /v1/batches/b/cancel", "202" + cancelling);

        answers("GET /v1/batches/b", "200" + cancelling);
        decant("batch cancel b -y --timeout 1s --json").exits(STILL_RUNNING);
        answers(
                "GET /v1/batches/b",
                "200" + cancelling,
                "200" + cancelling,
                "200" + batch.formatted("cancelled", "cancelled"));
        decant("batch cancel b -y --wait --json").exits(OK);
    }

    @Test
    void aReplacementIsNotTakenForTheRollbackThatWasAskedFor() {
        String stay = MOVE + "'purged','kind':'replacement','from':%s,'to':%s}".formatted(STORAGE, STORAGE);
        answers("GET /v1/tables/t", "200 {'name':'t','move':" + stay + "}");

        decant("move rollback t -y --json").exits(REFUSED);
    }

    @Test
    void theStatusNamesFullNodes() {
        String status = "200 {'traffic':{},'placements':[],'sites':[{'name':'east','newsAgeSeconds':0,'processes':[],"
                + "'rings':[{'name':'hot','nodes':3,'down':[],'catchingUp':[],'failuresToOutage':2%s}]}]}";
        answers("GET /v1/batches", "200 {'batches':[]}");

        answers("GET /v1/status", status.formatted(",'full':['hot-1']"));
        assertThat(decant("status").exits(OK).out())
                .contains("3/3 up", "full: hot-1")
                .doesNotContain("outage");
        answers("GET /v1/status", status.formatted(",'full':[]"));
        assertThat(decant("status").exits(OK).out()).doesNotContain("full");
        answers("GET /v1/status", status.formatted(",'full':[],'slow':['hot-2']"));
        assertThat(decant("status").exits(OK).out()).contains("3/3 up", "slow: hot-2");
    }

    @Test
    void aCancelThatIsRepeatedSendsNothing() {
        String stay = MOVE + "'created','undoable':true,'kind':'cancel','from':%s,'to':%s}".formatted(STORAGE, STORAGE);
        answers("GET /v1/tables/t", "200 {'name':'t','move':" + stay + "}");
        answers("POST /v1/tables/t/moves/m/cancel", "202 " + stay);

        decant("move cancel t -y --json").exits(OK);

        assertThat(calls).allMatch(it -> it.startsWith("GET"));
    }

    @Test
    void aMoveWhoseSourceIsUnknownIsShownAndSteered() {
        String crossed = MOVE + "'promoted','cancellable':true,'kind':'cancel','from':null,'to':" + STORAGE + "}";
        answers("GET /v1/tables/t", "200 {'name':'t','move':" + crossed + "}");
        answers("GET /v1/tables/t/moves/m", "200 " + crossed);

        assertThat(decant("move status t m").exits(OK).out()).contains("unknown -> hot/1");
        decant("move cancel t m --dry-run").exits(OK);
        decant("move expire t m --dry-run").exits(OK);
        decant("move cancel t --dry-run").exits(REFUSED);
    }

    @Test
    void aDryRunOfACancelIsRefusedIfTheCancelWouldBe() {
        String undone = MOVE + "'superseded','undoable':true,'from':%s,'to':%s".formatted(STORAGE, STORAGE);

        answers("GET /v1/tables/t/moves/m", "200 " + undone + ",'cancellable':false}");
        assertThat(decant("move cancel t m --dry-run").exits(REFUSED).err()).contains("has been undone");
        answers("GET /v1/tables/t/moves/m", "200 " + undone + ",'cancellable':true}");
        decant("move cancel t m --dry-run").exits(OK);
    }

    @Test
    void aWaitForARepairEndsAsTheRepairDoes() {
        answers("POST /v1/repairs", "202 {'id':'r'}");
        answers("GET /v1/repairs/r", "200 {'state':'done'}", "200 {'state':'failed'}", REVOKED);

        decant("repair start --wait").exits(OK);
        assertThat(decant("repair start --wait").exits(FAILED).err()).contains("repair r failed");
        assertThat(decant("repair start --wait").exits(FAILED).err()).contains("token-invalid");
    }

    @Test
    void aWaitForABatchFailsUnlessEveryMoveIsPromoted() throws IOException {
        Path plan = Files.writeString(folder.resolve("plan"), "t shards=2");
        String batch = "{'name':'b','state':'done','moves':{'total':2,'promoted':1},'progress':{},'problems':[]}";
        String begun = "202 {'name':'b','state':'running','moves':{'total':2,'waiting':2}}";
        answers("POST /v1/batches", begun, begun, "202 " + batch);
        answers("GET /v1/batches/b", "200 " + batch, REVOKED);

        assertThat(decant("apply " + plan + " --wait").exits(FAILED).err()).contains("1 move not promoted");
        assertThat(decant("apply " + plan + " --wait").exits(FAILED).err()).contains("token-invalid");
        assertThat(decant("apply " + plan).exits(FAILED).err()).contains("applied before", "1 move not promoted");
    }

    @Test
    void aWaitForACreationFailsIfTheTableGoesOrTheTokenDoes() {
        answers("PUT /v1/tables/t", "202 " + CREATING);
        answers("GET /v1/tables/t", NO_TABLE, REVOKED);

        assertThat(decant("table create t --placement hot").exits(FAILED).err()).contains("deleted meanwhile");
        assertThat(decant("table create t --placement hot").exits(FAILED).err()).contains("token-invalid");
    }

    @Test
    void listIsNotTakenForABackupsFolder() {
        assertThat(decant("backup list").exits(USAGE).err()).contains("decant backup schedules");
    }

    @Test
    void aRestoreLeavesAloneATableThatARacingCreationMade() {
        String document = "{'key':'k','version':'" + "0".repeat(31) + "1','doc':'{}'}";
        answers("GET /v1/status", "200 {'site':'east'}");
        answers("GET /v1/tables", "200 {'tables':[" + READY + "]}");
        answers("GET /v1/tables/t/docs", "200 {'docs':[" + document + "]}", "200 {'docs':[]}");
        decant("backup " + folder).exits(OK);
        answers("GET /v1/tables/t", NO_TABLE, "200 " + READY);
        answers("PUT /v1/tables/t", "202 " + CREATING, "200 " + CREATING, "409 {'code':'table-exists'}");
        answers("POST /v1/batch", "200 {'results':[{'status':200}]}");

        assertThat(decant("restore " + folder).exits(FAILED).err()).contains("table-exists");
        assertThat(batches).isEmpty();
    }

    @Test
    void aDryRunOfARestoreAsksOnlyAboutTheTableThatItFound() {
        answers("GET /v1/status", "200 {'site':'east'}");
        answers("GET /v1/tables", "200 {'tables':[" + READY + "]}");
        answers("GET /v1/tables/t/docs", "200 {'docs':[]}");
        decant("backup " + folder).exits(OK);
        answers("GET /v1/tables/t", NO_TABLE);
        answers("PUT /v1/tables/t", REVOKED);
        decant("restore " + folder).exits(REFUSED);
        calls.clear();

        answers("GET /v1/tables/t", "200 " + READY);
        answers("PUT /v1/tables/t", NO_TABLE);
        decant("restore --dry-run " + folder).exits(REFUSED);
        assertThat(calls).filteredOn(it -> !it.startsWith("GET")).containsExactly("PUT /v1/tables/t?id=1");
    }

    @Test
    void aBackupLeavesOutATableWithoutAPrimaryOnlyIfItWasNeverServed() {
        String forgotten = "{'name':'u','id':'1','storages':[" + STORAGE + "]}";
        String stuck = "{'name':'v','id':'1','neverServed':true}";
        answers("GET /v1/status", "200 {'site':'east'}");
        answers("GET /v1/tables", "200 {'tables':[" + String.join(",", READY, forgotten, stuck) + "]}");
        answers("GET /v1/tables/t/docs", "200 {'docs':[]}");
        answers("GET /v1/tables/u", "200 " + forgotten, "200 " + READY.replace("'t'", "'u'"));

        answers("GET /v1/tables/u/docs", "503 {'code':'unavailable'}");
        decant("backup " + folder).exits(UNREACHABLE);
        answers("GET /v1/tables/u/docs", "200 {'docs':[]}");
        assertThat(decant("backup " + folder).exits(OK).out()).contains("2 tables");
    }

    @Test
    void aBackupGoesOnOnlyInItsOwnCluster() {
        answers("GET /v1/status", "200 {'site':'east','cluster':'1'}");
        answers("GET /v1/tables", "200 {'tables':[" + READY + "]}");
        answers("GET /v1/tables/t/docs", REVOKED);
        decant("backup " + folder).exits(REFUSED);
        answers("GET /v1/tables/t/docs", "200 {'docs':[]}");

        answers("GET /v1/status", "200 {'site':'east','cluster':'2'}");
        assertThat(decant("backup " + folder).exits(REFUSED).err()).contains("cluster 1");
        answers("GET /v1/status", "200 {'site':'east','cluster':'1'}");
        decant("backup " + folder).exits(OK);
    }

    @Test
    void anImportGoesOnPastItsRejectsAndTellsOfRepeatedKeys() throws IOException {
        Path input = Files.writeString(folder.resolve("in.csv"), "id,v\nk,first\nbad\nk,last\n");
        Path rejects = folder.resolve("bad.csv");
        String command = "doc import t " + input + " --key id --json --rejects ";
        answers("GET /v1/tables/t", "200 " + READY);
        answers("POST /v1/batch", RESERVED);

        decant(command + input).exits(ExitCode.USAGE);
        assertThat(decant(command + rejects + " --dry-run").exits(FAILED).out()).contains("reject 1 bad record");
        assertThat(rejects).doesNotExist();
        Run run = decant(command + rejects).exits(FAILED);

        assertThat(run.err()).contains("line 3 has 1 value", "repeated an earlier key, first \"k\" on line 4");
        assertThat(run.json().toString()).contains("\"documents\":1,", "\"repeatedKeys\":1,\"rejected\":1");
        assertThat(rejects).hasContent("id,v\nbad\n");
        assertThat(batches.get(1)).contains("last").doesNotContain("first");
    }

    @Test
    void anExportIsWhatItsNameSaysOrIsRefused() throws IOException {
        answers("GET /v1/tables/t", "200 " + READY);
        answers("GET /v1/tables/t/docs", "200 {'docs':[{'key':'a','doc':{}},{'key':'b','doc':{}}]}");
        for (String name : List.of("out.csv", "out.TSV.gz", "out.jsonl.zst", "out.tar.gz", "out.parquet")) {
            assertThat(decant("doc export t " + folder.resolve(name))
                            .exits(ExitCode.USAGE)
                            .err())
                    .contains("JSON Lines");
        }
        assertThat(folder).isEmptyDirectory();

        decant("doc export t " + folder.resolve("out.jsonl.gz")).exits(OK);
        try (var in = new GZIPInputStream(Files.newInputStream(folder.resolve("out.jsonl.gz")))) {
            assertThat(in).hasContent(decant("doc export t").out());
        }
        Path array = folder.resolve("out.json");
        decant("doc export t " + array).exits(OK);
        assertThat(new ObjectMapper().readValue(array.toFile(), Object[].class)).hasSize(8);
        answers("GET /v1/tables/t/docs", "200 {'docs':[]}");
        decant("doc export t " + array).exits(OK);
        assertThat(array).hasContent("[]");
    }

    @Test
    void aRetirementWhoseWatchIsRefusedHasChangedSomething() {
        String sites = "200 {'site':'a','sites':[{'name':'b','state':'active'}],'waitingFor':[]}";
        answers("GET /v1/sites", sites, REVOKED);
        answers("POST /v1/retirements", sites);

        decant("site retire b --yes").exits(FAILED);
        assertThat(calls).contains("POST /v1/retirements");
        decant("site retire b --yes").exits(REFUSED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{'name':'n','stage':'settled'}"})
    void theWaitForADrainEndsIfItsNodeIsRemovedOrAddedAgain(String later) {
        answers("POST /v1/nodes/n/drain", "202 {'name':'n'}");
        answers("GET /v1/nodes", "200 {'nodes':[{'name':'n','stage':'draining'}]}", "200 {'nodes':[" + later + "]}");

        decant("node drain n --timeout 1m").exits(FAILED);
    }

    @Test
    void theWaitForTwoDrainsOutlastsTheRemovalOfTheOneThatHasEnded() {
        answers("POST /v1/nodes/a/drain", "202 {'name':'a'}");
        answers("POST /v1/nodes/b/drain", "202 {'name':'b'}");
        answers(
                "GET /v1/nodes",
                "200 {'nodes':[{'name':'a','stage':'drained'},{'name':'b','stage':'draining'}]}",
                "200 {'nodes':[{'name':'a','stage':'removed'},{'name':'b','stage':'draining'}]}",
                "200 {'nodes':[{'name':'b','stage':'drained'}]}");

        decant("node drain a b --timeout 1m").exits(OK);
    }

    /** Each is a status and a body, with ' for ". They are given in order, and then the last is repeated. A call may end in a key. */
    private void answers(String call, String... answers) {
        script.put(call, new ConcurrentLinkedQueue<>(List.of(answers)));
    }

    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        calls.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
        if (path.equals("/v1/batch")) {
            batches.add(request);
        }
        String call = exchange.getRequestMethod() + " " + path;
        String key = request.replaceFirst("(?s).*?\"key\":\"(\\w+)\".*", "$1");
        Queue<String> answers = script.getOrDefault(call + " " + key, script.get(call));
        String[] answer = (answers.size() > 1 ? answers.remove() : answers.element()).split(" ", 2);
        byte[] body = answer[1].replace('\'', '"').getBytes(UTF_8);
        exchange.sendResponseHeaders(Integer.parseInt(answer[0]), body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    private Run decant(String command) {
        return Run.of(wordsOf(command));
    }

    private String[] wordsOf(String command) {
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        return Stream.concat(Stream.of(command.split(" ")), Stream.of("--url", url, "--token", "secret"))
                .toArray(String[]::new);
    }
}
