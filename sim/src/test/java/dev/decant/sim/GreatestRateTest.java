package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.mover.pacing.BackgroundLimits;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.operations.tables.TableRequest;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under an operator's greatest rate, tables take their bytes divided by that rate, in simulated time. */
class GreatestRateTest {
    private static final List<String> SITES = List.of("east", "west");
    private static final byte[] DOCUMENT = ("{\"text\":\"" + "x".repeat(20_000) + "\"}").getBytes(UTF_8);
    private static final int DOCUMENTS = 600;
    private static final long RATE = 150_000;

    private World world;
    private Deployment deployment;

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 4"})
    void holdsHoweverManyMoversHaveWork(int movers, int tables) {
        start(movers);
        List<String> names = IntStream.range(0, tables).mapToObj(n -> "t" + n).toList();
        names.forEach(name -> createWith(name, "", DOCUMENTS / tables));
        moveAtTheRate(names);
        double expected = (double) DOCUMENTS * DOCUMENT.length / RATE;
        int seconds = 0;
        for (; seconds < 10 * expected && !names.stream().allMatch(this::isPromoted); seconds++) {
            world.runFor(Duration.ofSeconds(1));
        }

        assertThat(seconds / expected).isBetween(0.9, 1.2);
    }

    @Test
    void holdsWithinOnePrefixWhoseFillOutlastsItsSenders() {
        start(1);
        createWith("t", "/", DOCUMENTS);
        long[] sent = {0};
        world.nodes().network().intercept(call -> {
            if (call.address().equals("east-cold1") && call.call().kind().equals(TransferCalls.PART)) {
                sent[0] += ((TransferCalls.Part) call.call().body()).bytes().length;
            }
            return false;
        });
        world.nodes().network().files().intercept((receiver, fetched) -> {
            sent[0] += receiver.toString().equals("east-cold1") ? fetched.remaining() : 0;
        });
        moveAtTheRate(List.of("t"));
        long all = (long) DOCUMENTS * DOCUMENT.length;
        // A quarter of the load, which has half of the time: the verification has the rest.
        world.runFor(Duration.ofSeconds(all / RATE / 8));
        assertThat(sent[0]).isBetween(all / 8, all / 2);

        for (int turn = 0; turn < 30 && !isPromoted("t"); turn++) {
            SimulatedNode sender = world.nodes().nodesOf("hot", 0).get(turn % 3);
            sender.kill();
            sender.restart();
            world.runFor(Duration.ofSeconds(10));
        }
        assertThat(isPromoted("t")).isTrue();
        assertThat(sent[0]).isBetween(all * 9 / 10, all * 5 / 4);
    }

    private void start(int movers) {
        world = new World(1, SITES, SimulatedStore.Shape.of(3, StoreLimits.STANDARD));
        world.found();
        deployment = new Deployment(world, new Deployment.Shape(1, movers, Duration.ofSeconds(10), Limits.STANDARD));
        world.runFor(Duration.ofSeconds(15));
    }

    private void moveAtTheRate(List<String> names) {
        var limits = new BackgroundLimits(Optional.empty(), Optional.of(RATE), Optional.empty());
        ask(server -> server.background().set(limits));
        world.runFor(Duration.ofSeconds(5));

        var toCold = new MoveRequest(
                Optional.of("cold"), Optional.empty(), Order.Terms.retaining(Duration.ofHours(1)), Optional.empty());
        names.forEach(name -> ask(server -> server.moves().start(TableRef.named(name), toCold, "test")));
    }

    private void createWith(String table, String separator, int documents) {
        ask(server -> server.tables()
                .create(TableRef.named(table), new TableRequest("hot", 4, separator, 0), Optional.empty(), "test"));
        world.runFor(Duration.ofSeconds(5));
        List<Key> keys = IntStream.range(0, documents)
                .mapToObj(n -> Key.of(separator.isEmpty() ? "" + n : "p" + separator + n))
                .toList();
        ask(server -> Async.forEach(keys, 16, key -> server.documents().put(TableRef.named(table), key, DOCUMENT)));
    }

    private boolean isPromoted(String table) {
        return ask(server -> server.tables().describe(table))
                .move()
                .filter(MoveStatus::promotedEverywhere)
                .isPresent();
    }

    private <T> T ask(Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.servers().get(0).ask(call));
    }
}
