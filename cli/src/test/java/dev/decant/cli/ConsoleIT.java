package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.decant.client.DecantClient;
import dev.decant.client.PlanTerms;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The console in a real browser, on a real cluster. No page is reloaded, so all that is seen has arrived live. */
@ExtendWith(SharedCluster.class)
class ConsoleIT {
    @AutoClose
    private static Browser browser;

    private final LocalCluster cluster;
    private final DecantClient client;

    ConsoleIT(LocalCluster cluster) {
        this.cluster = cluster;
        this.client = cluster.client("us-east");
    }

    @BeforeAll
    static void startBrowser() {
        browser = new Browser();
    }

    @BeforeEach
    void signIn() {
        browser.open(
                cluster.processes(ClusterProcess.Role.SERVER, "us-east").get(0).url());
        browser.type("input[name=token]", cluster.token() + "\n");
        browser.sees("Placements");
    }

    @AfterEach
    void signOut() {
        browser.click("Sign out");
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void aTableIsFoundMovedPromotedAndRolledBack() throws IOException {
        client.tables().create("films", "hot", 4).execute();
        client.tables().create("plays", "hot", 4).execute();
        browser.click("Tables");
        browser.sees("films", "plays");
        browser.type("input[type=search]", "il m");
        browser.sees("No such tables");
        browser.type("input[type=search]", "\b\b");
        browser.sees("films");
        browser.stopsSeeing("plays");
        browser.click("films");

        browser.click("Start a move");
        browser.click("Start a move");
        browser.sees("is on hot/4 already");
        browser.click("cold");
        browser.click("Hold until promoted by hand");
        browser.click("Start a move");
        browser.sees("hot/4 → cold/4", "Waiting for an operator to promote it", "ordered by", "it has swept");
        browser.photograph("move");

        confirm("Pause");
        browser.sees("Waiting for an operator to resume it");
        confirm("Resume");
        browser.sees("Waiting for an operator to promote it");
        confirm("Pause");
        browser.sees("Waiting for an operator to resume it");
        confirm("Promote");
        browser.sees("to be promoted");
        browser.click("Resume");
        browser.sees("and make cold/4 the primary");
        browser.click("Resume");
        browser.sees("no server reads the old copy");
        assertThat(primaryOf("films")).isEqualTo("cold");

        confirm("Roll back");
        browser.sees("cold/4 → hot/4", "rollback by", "no server reads the old copy");
        assertThat(primaryOf("films")).isEqualTo("hot");
    }

    @Test
    void aStartWhoseAnswerWasLostIsRepeatedAsTheSameOneAndACancelHasAKey() {
        client.tables().create("maps", "hot", 1).execute();
        browser.run("""
                const send = fetch;
                window.keys = [];
                window.fetch = async (path, call) => {
                  const answer = await send(path, call);
                  if (call.method === "POST" && window.keys.push(call.headers["Idempotency-Key"]) === 1) throw new Error("lost");
                  return answer;
                };""");
        browser.click("Tables");
        browser.click("maps");
        browser.click("Start a move");
        browser.click("cold");
        browser.click("Hold until promoted by hand");
        browser.click("Start a move");
        browser.sees("It may still take effect");
        browser.click("Start a move");
        browser.stopsSeeing("It may still take effect");
        assertThat(browser.run("return window.keys[0]")).isNotNull().isEqualTo(browser.run("return window.keys[1]"));

        browser.stopsSeeing("Hold until promoted by hand");
        confirm("Cancel move");
        assertThat(browser.run("return window.keys.at(-1)")).isNotNull();
        browser.sees("cancel by", "cancel: stays on hot/1", "cancelled", "Start a move");
        browser.stopsSeeing("Roll back");
    }

    @Test
    void noPlacementIsChosenForATableWhoseOwnIsClosed() {
        client.tables().create("atlases", "hot", 1).execute();
        browser.run("""
                const send = fetch;
                window.fetch = async (path, call) => {
                  const answer = await send(path, call);
                  if (!String(path).endsWith("/v1/tables/atlases")) return answer;
                  return new Response((await answer.text()).replaceAll('"hot"', '"closed"'), answer);
                };""");
        browser.click("Tables");
        browser.click("atlases");
        browser.click("Start a move");
        browser.sees("It is on closed/1");

        assertThat(browser.count("select[name=placement]:invalid")).isOne();
        browser.click("Close");
    }

    @Test
    void aBatchAppearsWithItsPlotsAndIsCancelled() throws IOException {
        client.tables().create("songs", "hot", 4).execute();
        client.tables().create("poems", "hot", 4).execute();
        browser.click("Tables");
        browser.sees("poems hot/4");
        client.batches().apply("batch other\npoems shards=2").execute();
        browser.sees("hot/4 → hot/2");
        browser.type("input[type=search]", "songs");
        browser.sees("songs hot/4 0 B 0");
        browser.click("Overview");

        client.batches()
                .apply("batch quiet-songs\nsongs placement=cold hold=true")
                .execute();
        browser.sees("quiet-songs", "MB/s", "p99");
        assertThat(browser.count("svg.plot .curve")).isPositive();
        browser.photograph("overview");

        browser.click("quiet-songs");
        browser.sees("songs hot/4 → cold/4");
        browser.stopsSeeing("poems");
        assertThat(browser.count("section > .bar > div.good:not([style='width: 0%;'])"))
                .isZero();
        browser.photograph("batch");
        confirm("Cancel batch");
        browser.stopsSeeing("running");
        browser.stopsSeeing("cancelling");
        browser.sees("cancelled");
        assertThat(client.batches().get("quiet-songs").execute().moves().cancelled())
                .isEqualTo(1);
        assertThat(primaryOf("songs")).isEqualTo("hot");
    }

    @Test
    void theBusiestTablesAndTheNodesShowAndABatchIsRolledBack() throws IOException {
        client.tables().create("hits", "hot", 1).execute();
        browser.click("Tables");
        browser.sees("hits hot/1");
        client.batches().apply("batch chill\nhits placement=cold").execute();

        browser.click("Nodes");
        browser.sees(
                "Every replica votes",
                cluster.processes(ClusterProcess.Role.STORAGE, "us-east").get(0).name());
        browser.click("us-west");
        browser.sees(
                cluster.processes(ClusterProcess.Role.STORAGE, "us-west").get(0).name());
        browser.photograph("nodes");

        browser.click("Top");
        browser.click("bytes");
        await().atMost(Duration.ofMinutes(2)).until(() -> {
            client.documents("hits").put("k", "{}").execute();
            return browser.count("a[href='#/tables/hits']") > 0;
        });
        browser.sees("Busiest tokens", "bootstrap");
        browser.photograph("top");

        browser.click("Batches");
        browser.click("chill");
        browser.sees("hits hot/1 → cold/1");
        confirm("Roll back batch");
        browser.sees("rolled back");
        browser.stopsSeeing("Roll back batch");
        await().atMost(Duration.ofMinutes(2)).until(() -> primaryOf("hits").equals("hot"));
    }

    @Test
    void aTokenWithAPrefixSeesItsTablesAndNoFigures() {
        client.tables().create("shop-1", "hot", 1).execute();
        String token = client.tokens()
                .create("shopkeeper", "reader", "shop-", null)
                .execute()
                .token();
        browser.click("Sign out");
        browser.type("input[name=token]", token + "\n");

        browser.sees("only for some tables");
        browser.click("Tables");
        browser.click("shop-1");
        browser.sees("hot/1");
        browser.stopsSeeing("Start a move");
    }

    @Test
    void saysWhenASitesNewsIsOld() throws IOException {
        browser.stopsSeeing("No news from");
        cluster.cut("us-west");
        try {
            browser.sees("No news from us-west for", "old news");
            browser.photograph("cut");
        } finally {
            cluster.heal();
        }
        browser.stopsSeeing("No news from");
    }

    @Test
    void aPolicyShowsWhatItWouldMoveAndAPinKeepsATableFromIt() throws IOException {
        client.tables().create("dusty", "hot", 1).execute();
        client.policies()
                .set(
                        "attic",
                        PlanTerms.archive(Duration.ofSeconds(1))
                                .tablePrefix("dusty")
                                .every(Duration.ofSeconds(5))
                                .dryRun(true))
                .execute();
        try {
            browser.click("Policies");
            browser.sees("attic", "only reports", "dusty would be moved");
            browser.photograph("policies");
            browser.click("dusty");
            confirm("Pin");
            browser.click("Policies");
            browser.sees("dusty was skipped: it is pinned");
        } finally {
            client.policies().delete("attic").execute();
        }
        browser.click("Backups");
        browser.sees("No backup is scheduled");
    }

    @Test
    void pagesLeadBackAndNeitherABadAddressNorADialogOutlastsTheNextPage() {
        IntStream.range(10, 40)
                .mapToObj(n -> client.tables().create("zleaf-" + n, "hot", 1).async())
                .toList()
                .forEach(CompletableFuture::join);
        browser.run("location.hash = '#/tables/%'");
        browser.sees("name must match");
        browser.click("Tables");
        browser.type("input[type=search]", "leaf-");
        browser.sees("zleaf-10", "zleaf-34");
        browser.click("Next page →");
        browser.sees("zleaf-39");
        browser.click("← Previous page");
        browser.click("zleaf-10");
        browser.click("Start a move");
        browser.sees("Keep the old copy for");
        browser.run("history.back()");
        browser.stopsSeeing("Keep the old copy for");
    }

    @Test
    void theTokenIsKeptOnlyWhereItEndsWithTheTab() {
        assertThat(browser.run("return JSON.stringify(sessionStorage)"))
                .asString()
                .contains(cluster.token());
        assertThat(browser.run("return JSON.stringify(localStorage) + document.cookie + location.href"))
                .asString()
                .doesNotContain(cluster.token());
    }

    @Test
    void aWrongTokenSeesNothing() {
        browser.click("Sign out");
        browser.type("input[name=token]", "guess\n");
        browser.sees("That token is unknown");
        browser.stopsSeeing("us-east");
        signIn();
    }

    private static void confirm(String action) {
        browser.click(action);
        browser.sees("Close");
        browser.click(action);
        browser.stopsSeeing("Close");
    }

    private String primaryOf(String table) {
        return client.tables().get(table).execute().primary().placement();
    }
}
