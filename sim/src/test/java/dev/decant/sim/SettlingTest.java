package dev.decant.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.sim.store.Backend;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What happens in a cut, and after it. */
class SettlingTest {
    private static final int WEST = 1;

    private final StoreWorld store = StoreWorld.small(Limits.STANDARD, "east", "west");
    private final World world = store.world();

    @Test
    @Tag("slow")
    void theWritesOfACutSettleAtOnceHoweverManyTablesThereAre() {
        store.ask(role -> Async.forEach(
                        IntStream.range(0, 1_000).boxed().toList(),
                        64,
                        table -> role.tables().create("t" + table, "hot", 16, Optional.empty(), "test"))
                .thenApply(done -> true));
        world.runFor(ofSeconds(30));
        List<String> written =
                IntStream.range(0, 50).mapToObj(it -> "t" + 20 * it).toList();
        long healed = inACut(() -> written.forEach(table -> store.put("west", table, "key", "1")));
        world.runFor(ofSeconds(20));

        assertThat(written).allMatch(table -> store.get("east", table, "key").isPresent());
        assertThat(store.ask(role -> role.repairs().agreement()).get("hot").micros())
                .isGreaterThan(healed);
    }

    @Test
    @Tag("slow")
    void theLastWritesOfACutArriveSoonBehindAnImport() {
        store.create("t", "hot", 16);
        inACut(() -> store.ask(
                "west",
                role -> Async.forEach(
                                IntStream.range(0, 12_000).boxed().toList(),
                                64,
                                key -> role.documents()
                                        .put(TableRef.named("t"), Key.of("k" + key), new byte[] {'{', '}'}))
                        .thenApply(done -> true)));
        store.put("west", "t", "last", "1");
        world.runFor(ofSeconds(15));

        assertThat(store.get("east", "t", "last")).isPresent();
    }

    @Test
    void soDoesAnyLineOfTheCatalog() {
        MetadataPartition tokens = MetadataPartition.everywhere("tokens");
        MetadataRow revoked = new MetadataRow("token", 2, new byte[0]);
        inACut(() -> world.await(world.nodes().clientIn(WEST).metadata().write(tokens, List.of(revoked))));
        assertThat(world.backend().visible(0, tokens)).isEmpty();
        world.runFor(ofSeconds(20));

        assertThat(world.backend().visible(0, tokens)).containsExactly(revoked);
    }

    @Test
    void aMoveThatWaitsNamesTheSiteThatIsCutOff() {
        store.create("t", "hot", 1);
        world.backend().cutOff(WEST, true, true);
        store.put("east", "t", "key", "1");
        String id = store.move("t", "cold", 1).id();
        world.runFor(ofMinutes(1));

        assertThat(waitingFor(id)).contains("west to finish the copy");
    }

    @Test
    void aPromotionThatASiteCannotTakeNamesThatSiteAlone() {
        store.create("t", "hot", 1);
        MoveRequest held = new MoveRequest(
                Optional.of("cold"), Optional.empty(), new Order.Terms(Duration.ZERO, true, 0, ""), Optional.empty());
        MoveStatus move = store.ask(role -> role.moves().start(TableRef.named("t"), held, "test"));
        store.await(move, Step.CONSISTENT);
        world.nodes().killRing(Backend.CATALOG, WEST);
        store.ask(role -> role.moves().promote("t", move.id()));
        world.runFor(ofSeconds(10));

        for (int seconds = 0; seconds < 90; seconds++) {
            assertThat(waitingFor(move.id()))
                    .contains("west to confirm", "both of its rings")
                    .doesNotContain("east");
            world.runFor(ofSeconds(1));
        }
    }

    private String waitingFor(String move) {
        return store.ask(role -> role.moves().status("t", move)).waitingFor().orElseThrow();
    }

    /** Gives the time of its end. */
    private long inACut(Runnable meanwhile) {
        world.backend().cutOff(WEST, true, true);
        meanwhile.run();
        world.runFor(ofSeconds(30));
        world.backend().heal();
        return store.server("east").machine().wallMicros();
    }
}
