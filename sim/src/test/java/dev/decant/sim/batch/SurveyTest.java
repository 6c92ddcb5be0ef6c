package dev.decant.sim.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Placement;
import dev.decant.mover.groups.GroupCapacity;
import dev.decant.mover.nodes.Seatings;
import dev.decant.operations.plan.MoveAdvisor;
import dev.decant.operations.plan.TableSurvey;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SurveyTest {
    private final World world = World.small(1, List.of("east", "west"));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(1, 1, ofSeconds(10), Limits.STANDARD)).ready();

    @Test
    void onlyTablesWithAnOpenOrderHaveTheirFactsRead() {
        create("still", "moved", "retaining", "deleted", "again");
        move("moved", Duration.ZERO);
        move("retaining", ofMinutes(10));
        for (String table : List.of("deleted", "again")) {
            ask(0, role -> role.tables().delete(TableRef.named(table), Duration.ZERO, Optional.empty(), "test"));
        }
        world.runFor(ofSeconds(10));
        create("again");
        Set<String> read = new TreeSet<>();
        world.backend().setFaultInjector(call -> {
            if (call.caller().equals(deployment.serversOf(1).get(0).machine())
                    && !call.table().isEmpty()) {
                read.add(call.table());
            }
            return Optional.empty();
        });

        TableSurvey survey = ask(1, role -> role.plans().surveyor().fresh());

        assertThat(read).containsExactly("retaining");
        assertThat(survey.tablesIn("hot"))
                .extracting(TableSurvey.Table::ref)
                .containsExactlyInAnyOrder(TableRef.of("still", 1), TableRef.of("again", 2));
        assertThat(survey.tablesIn("cold"))
                .extracting(TableSurvey.Table::name)
                .containsExactlyInAnyOrder("moved", "retaining");
        assertThat(survey.storages()).isEqualTo(Map.of("hot", 3, "cold", 2));
    }

    @Test
    void aSizeThatTheNodesHaveKeptGivesWayToAWrite() {
        create("growing");
        assertThat(bytesOf("growing")).isZero();
        byte[] document = ("\"" + "x".repeat(1000) + "\"").getBytes(UTF_8);

        for (int count = 1; count <= 3; count++) {
            Key key = Key.of("k" + count);
            ask(0, role -> role.documents().put(TableRef.named("growing"), key, document));

            assertThat(bytesOf("growing")).isBetween(1000L * count, 1200L * count);
        }
    }

    @Test
    void manyTablesAreMeasuredInAFewCallsAndEachKeepsItsOwnSize() {
        create("empty", "full");
        byte[] document = ("\"" + "x".repeat(1000) + "\"").getBytes(UTF_8);
        for (int count = 0; count < 40; count++) {
            Key key = Key.of("k" + count);
            ask(0, role -> role.documents().put(TableRef.named("full"), key, document));
        }
        Storage empty =
                ask(0, role -> role.tables().describe("empty")).primary().orElseThrow();
        Storage full = ask(0, role -> role.tables().describe("full")).primary().orElseThrow();
        StoreClient client = world.nodes().clientIn(0);
        List<String> calls = new ArrayList<>();
        world.nodes()
                .network()
                .intercept(it -> it.call().kind().equals(TransferCalls.SIZES) && !calls.add(it.address()));

        long[] sizes = world.await(new GroupCapacity(client, new Seatings(client)::of)
                .roughSizes(IntStream.range(0, 3000)
                        .mapToObj(it -> it % 3 == 0 ? full : empty)
                        .toList()));

        for (int i = 0; i < 3000; i++) {
            assertThat(sizes[i]).isBetween(i % 3 == 0 ? 20_000L : 0, i % 3 == 0 ? 80_000L : 0);
        }
        assertThat(calls).hasSizeLessThan(10);
    }

    @Test
    void aTableWhoseSitesAreAllRetiredIsLeftOutOfPlans() {
        ask(0, role -> deployment.addPlacement(role, new Placement("far@hot", false, false).onlyIn(List.of("west"))));
        ask(0, role -> role.tables().create("lost", "far", 4, Optional.empty(), "test"));
        create("healthy");
        ask(0, role -> role.sites().retire(List.of("west")).thenApply(ordered -> true));
        world.runFor(ofMinutes(1));

        assertThat(ask(0, role -> role.plans().propose("rebalance", MoveAdvisor::rebalance))
                        .moves())
                .isZero();
        assertThat(ask(0, role -> role.plans().propose("archive", it -> it.archive(Duration.ZERO, Optional.of("cold"))))
                        .plan())
                .contains("lost is left out: all of its sites are retired")
                .containsPattern("healthy +placement=cold");
        assertThat(bytesOf("lost")).isZero();
    }

    private long bytesOf(String table) {
        return ask(0, role -> role.plans().surveyor().loadOf(table)).bytes();
    }

    private void create(String... tables) {
        for (String table : tables) {
            ask(0, role -> role.tables().create(table, "hot", 4, Optional.empty(), "test"));
        }
        world.runFor(ofSeconds(10));
    }

    private void move(String table, Duration retain) {
        MoveRequest request =
                new MoveRequest(Optional.of("cold"), Optional.empty(), Order.Terms.retaining(retain), Optional.empty());
        ask(0, role -> role.moves().start(TableRef.named(table), request, "test"));
    }

    private <T> T ask(int site, Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.serversOf(site).get(0).ask(call));
    }
}
