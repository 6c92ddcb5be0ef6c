package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.level.Release;
import dev.decant.protocol.row.Key;
import dev.decant.sim.nodes.SimulatedBucket;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.store.catalog.LevelHold;
import dev.decant.store.port.Bucket;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing is believed of a bucket that is not the site's own, and an erasure leaves nothing that can still land there. */
class RightBucketTest {
    private static final TableRef TABLE = TableRef.named("t");
    private static final int KEYS = 20;
    private static final Duration LONG = Duration.ofMinutes(2);

    private World world;
    private SimulatedBucket bucket;
    private Deployment deployment;

    private void found(boolean atLevel6) {
        found(atLevel6, List.of("east"));
    }

    private void found(boolean atLevel6, List<String> sites) {
        world = new World(1, sites, SimulatedStore.Shape.of(3, StoreLimits.STANDARD));
        bucket = world.nodes().bucket();
        world.nodes().archiveCold();
        if (atLevel6) {
            world.nodes().foundAs(new Release("0.7.0", FormatLevel.V6.code()));
        }
        world.found();
        if (atLevel6) {
            world.await(new LevelHold(world.nodes().clientIn(0)).hold(OptionalLong.empty()));
        }
        deployment =
                new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(3), Limits.STANDARD, true)).ready();
        ask(role -> role.tables().create("t", "hot", 2, Optional.empty(), "test"));
        world.runFor(Duration.ofSeconds(5));
        IntStream.rangeClosed(0, KEYS)
                .forEach(it -> ask(role -> role.documents().put(TABLE, Key.of("k" + it), "{}".getBytes(UTF_8))));
    }

    private void rise() {
        world.await(new LevelHold(world.nodes().clientIn(0)).release(OptionalLong.empty()));
        world.runFor(LONG);
    }

    /** The objects are put at level 6, but the purge waits for the rise. */
    private void archiveAndRise() {
        String move = begin("cold", Optional.empty());
        await(() -> status(move).step().compareTo(Step.PROMOTED) >= 0);
        assertThat(bucket.archived()).isNotEmpty();
        assertThat(bucket.labels()).isEmpty();
        rise();
        await(() -> status(move).step() == Step.PURGED);
    }

    private <T> T ask(Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.servers().get(0).ask(call));
    }

    private void await(BooleanSupplier condition) {
        for (int looks = 0; !condition.getAsBoolean(); looks++) {
            assertThat(looks).as("seconds waited").isLessThan(600);
            world.runFor(Duration.ofSeconds(1));
        }
    }

    private String begin(String placement, Optional<Duration> collect) {
        MoveRequest request = new MoveRequest(
                Optional.of(placement),
                Optional.of(2),
                new Order.Terms(Duration.ZERO, false, 0, "", collect),
                Optional.empty());
        return ask(role -> role.moves().start(TABLE, request, "test")).order().moveId();
    }

    private void move(String placement) {
        String move = begin(placement, Optional.empty());
        await(() -> status(move).step() == Step.PURGED);
    }

    private String beginErasure() {
        ask(role -> role.documents().delete(TABLE, Key.of("k" + KEYS)));
        world.runFor(Duration.ofSeconds(15));
        return begin("hot", Optional.of(Duration.ofSeconds(1)));
    }

    private MoveStatus status(String move) {
        return ask(role -> role.moves().status("t", move));
    }

    private void expectAllDocuments() {
        IntStream.range(0, KEYS)
                .forEach(it -> assertThat(ask(role -> role.documents().get(TABLE, Key.of("k" + it)))
                                .isPresent())
                        .isTrue());
    }

    private <T> T inBucket(Function<Bucket, CompletableFuture<T>> call) {
        return ask(role -> call.apply(role.buckets().guarded().named(SimulatedBucket.NAME)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEmptyMountPointTakesNoTable(boolean isUpgraded) {
        found(isUpgraded);
        if (isUpgraded) {
            archiveAndRise();
        } else {
            move("cold");
        }
        move("hot");
        bucket.unmount();

        String move = begin("cold", Optional.empty());
        world.runFor(LONG);
        bucket.mount();

        await(() -> status(move).step() == Step.PURGED);
        expectAllDocuments();
    }

    @Test
    void norDoesItEndAnErasure() {
        found(false);
        move("cold");
        bucket.refuseDeletes(true);
        String move = beginErasure();
        await(() -> status(move).step() == Step.PURGED);

        bucket.unmount();
        bucket.refuseDeletes(false);
        world.runFor(LONG);

        assertThat(status(move).erased()).isFalse();
        assertThat(status(move).waitingFor().orElseThrow()).contains("Is it mounted");
        bucket.mount();
        await(() -> status(move).erased());
        assertThat(bucket.archived()).isEmpty();
    }

    @Test
    void itsAbsencesAreOutagesUntilAnOperatorLabelsIt() {
        found(false);
        move("cold");
        bucket.unmount();
        world.runFor(Duration.ofSeconds(5));

        assertThatThrownBy(this::expectAllDocuments).hasMessageContaining("Is it mounted");
        assertThatThrownBy(() -> inBucket(it -> it.get("a", 0, 1))).hasMessageContaining("Is it mounted");
        assertThatThrownBy(() -> inBucket(it -> it.list("a/"))).hasMessageContaining("Is it mounted");
        assertThatThrownBy(() -> ask(role -> role.buckets().claim("main", false)))
                .hasMessageContaining("Is it mounted");

        ask(role -> role.buckets().claim("main", true));
        assertThat(inBucket(it -> it.get("a", 0, 1)).isEmpty()).isTrue();
        inBucket(it -> it.delete("a"));
    }

    @Test
    void aSiteThatHasPutNothingGoesByAnothersLabel() {
        found(false, List.of("east", "west"));
        inBucket(it -> it.put("a", new byte[1]));
        world.runFor(Duration.ofSeconds(5));
        bucket.unmount();
        SimulatedProcess<ServerRole> west = deployment.serversOf(1).get(0);
        Bucket seen = west.role().buckets().guarded().named(SimulatedBucket.NAME);

        assertThatThrownBy(() -> world.await(west.ask(role -> seen.get("a", 0, 1))))
                .hasMessageContaining("Is it mounted");
        assertThatThrownBy(() -> world.await(west.ask(role -> seen.put("b", new byte[1]))))
                .hasMessageContaining("Is it mounted");
        bucket.mount();
        world.await(west.ask(role -> seen.put("b", new byte[1])));
    }

    @Test
    void frozenLabelsStillCount() {
        found(false);
        move("cold");
        bucket.labels().forEach(bucket::freeze);

        move("hot");
        await(() -> bucket.archived().isEmpty());
        move("cold");

        expectAllDocuments();
    }

    /** Upgrades are rehearsed on copies. */
    @Test
    void anUpgradedClusterThatHasUsedTheBucketDeletesOnlyOnceItHasClaimed() {
        found(true);
        archiveAndRise();
        List<String> objects = bucket.names();

        move("hot");
        world.runFor(LONG.multipliedBy(3));
        assertThat(bucket.names()).isEqualTo(objects);

        ask(role -> role.buckets().claim("main", false));
        await(() -> bucket.archived().isEmpty());
    }

    @Test
    void oneThatHasNotUsedItNeedsNoClaim() {
        found(true);
        rise();
        move("cold");

        move("hot");

        await(() -> bucket.archived().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasureOutwaitsAnUploadThatTheBucketHasNotConfirmed(boolean doItsNodesDie) {
        found(false);
        Runnable land = bucket.holdBackAPut();
        move("cold");
        if (doItsNodesDie) {
            for (SimulatedNode node : world.nodes().nodesOf("cold", 0)) {
                node.empty();
                node.restart();
                await(() -> world.nodes().unready().isEmpty());
                world.runFor(Duration.ofSeconds(20));
            }
        }

        String move = beginErasure();
        world.runFor(Duration.ofMinutes(12));
        assertThat(status(move).erased()).isFalse();
        assertThat(status(move).waitingFor().orElseThrow()).contains("has not confirmed an upload");
        land.run();

        world.runFor(Duration.ofMinutes(3));
        await(() -> status(move).erased());
        assertThat(bucket.archived()).isEmpty();
    }
}
