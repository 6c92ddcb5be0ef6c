package dev.decant.sim;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.operations.tables.MoveStatus.Erasure;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.RecordCodec;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.sim.store.CallOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What a move's status has called final stays so. */
class SteadyStatusTest {
    private static final Order.Terms HELD = new Order.Terms(ofHours(1), true, 0, "");

    private final StoreWorld store = StoreWorld.small(Limits.STANDARD, "east", "west");

    SteadyStatusTest() {
        store.create("t", "hot", 1);
        store.world().runFor(ofSeconds(5));
    }

    @Test
    void aCollectionThatIsListedAfterItsCancelStaysNeverErased() {
        store.world()
                .backend()
                .setFaultInjector(call -> Optional.of(CallOutcome.PARKED)
                        .filter(any -> call.target().toString().equals("erasures")
                                && !call.caller().equals(store.server("east").machine())));
        MoveStatus move = start(new Order.Terms(ofHours(1), true, 0, "", Optional.of(ofMillis(1))));
        store.world().runFor(ofSeconds(3));
        store.world().nodes().cutOff(1, true, true);
        store.ask(role -> role.moves().cancel("t", move.id(), true, "test"));
        List<Erasure> shown = new ArrayList<>(List.of(statusOf(move).erasure()));

        store.world().backend().setFaultInjector(call -> Optional.empty());
        store.world().backend().releaseParked();
        store.world().runFor(ofSeconds(1));
        shown.add(statusOf(move).erasure());
        store.world().nodes().heal();
        for (int second = 0; second < 60; second++) {
            store.world().runFor(ofSeconds(1));
            shown.add(statusOf(move).erasure());
        }

        assertThat(shown.stream().dropWhile(it -> it != Erasure.NEVER).distinct())
                .containsExactly(Erasure.NEVER);
    }

    @Test
    void soDoesOneWhoseStepToMirroringCrossesADeletion() {
        store.world()
                .backend()
                .setFaultInjector(call -> Optional.of(CallOutcome.PARKED)
                        .filter(any -> call.steps().stream().anyMatch(it -> it.step() == Step.MIRRORING)));
        MoveStatus move = start(new Order.Terms(ofHours(1), true, 0, "", Optional.of(ofMillis(1))));
        store.world().runFor(ofSeconds(30));
        store.ask(role -> role.tables().delete(TableRef.named("t"), ofHours(1), Optional.empty(), "test"));
        store.restartMovers();
        store.world().runFor(ofSeconds(30));
        Erasure before = statusOf(move).erasure();

        store.world().backend().setFaultInjector(call -> Optional.empty());
        store.world().backend().releaseParked();
        store.world().runFor(ofSeconds(1));

        assertThat(statusOf(move).step()).isEqualTo(Step.MIRRORING);
        assertThat(List.of(before, statusOf(move).erasure())).containsOnly(Erasure.NEVER);
    }

    @Test
    void aCancelThatCrossedAPromotionIsNotUndoableOnceItsOldCopyIsPurged() {
        assertThat(purgedCancelThatCrossedAPromotion().undoable()).isFalse();
    }

    @Test
    void itStillShowsThatCopyAsItsSource() {
        MoveStatus cancel = purgedCancelThatCrossedAPromotion();

        assertThat(cancel.to().fits("hot", 1)).isTrue();
        assertThat(cancel.from().fits("cold", 1)).isTrue();
        assertThat(cancel.isFromKnown()).isTrue();
        assertThat(store.ask(role -> role.tables().describe("t")).move().map(MoveStatus::from))
                .contains(cancel.from());
    }

    @Test
    void itShowsNoSourceOnceTheArchiveLacksTheMoveThatMadeThatCopy() {
        MoveStatus cancel = purgedCancelThatCrossedAPromotion();
        MetadataPartition filed = MetadataPartition.inGroup(
                "history", "t " + OrderRank.makerOf(cancel.from().id()));
        MetadataRow withoutFacts =
                new MetadataRow("filed", 1000, RecordCodec.out().number(0).seal());

        store.world().await(store.world().nodes().clientIn(0).metadata().write(filed, List.of(withoutFacts)));

        assertThat(statusOf(cancel).isFromKnown()).isFalse();
        assertThat(store.ask(role -> role.tables().describe("t")).move().map(MoveStatus::isFromKnown))
                .contains(false);
    }

    private MoveStatus purgedCancelThatCrossedAPromotion() {
        MoveStatus move = start(HELD);
        store.await(move, Step.CONSISTENT);
        store.world().runFor(ofSeconds(1));
        store.world().nodes().cutOff(1, true, true);
        store.ask(role -> role.moves().promote("t", move.id()));
        store.await(move, Step.PROMOTED);
        MoveStatus cancel = store.ask("west", role -> role.moves().cancel("t", move.id(), true, "test"));
        store.world().nodes().heal();
        store.world().runFor(ofSeconds(90));
        assertThat(statusOf(cancel).step()).isEqualTo(Step.PURGED);
        return statusOf(cancel);
    }

    private MoveStatus start(Order.Terms terms) {
        MoveRequest request = new MoveRequest(Optional.of("cold"), Optional.of(1), terms, Optional.empty());
        return store.ask(role -> role.moves().start(TableRef.named("t"), request, "test"));
    }

    private MoveStatus statusOf(MoveStatus move) {
        return store.ask(role -> role.moves().status("t", move.id()));
    }
}
