package dev.decant.sim;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.sim.store.CallOutcome;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** East has promoted a move in a cut, and another order follows before west has confirmed that. */
class FollowedPromotionsTest {
    private final StoreWorld store = StoreWorld.small(Limits.STANDARD, "east", "west");
    private final MoveStatus first;

    FollowedPromotionsTest() {
        store.create("t", "hot", 1);
        MoveRequest held = new MoveRequest(
                Optional.of("cold"), Optional.of(1), new Order.Terms(ofHours(1), true, 0, ""), Optional.empty());
        first = store.ask(role -> role.moves().start(TableRef.named("t"), held, "test"));
        store.await(first, Step.CONSISTENT);
        store.world().runFor(ofSeconds(1));
        store.world().nodes().cutOff(1, true, true);
        store.ask(role -> role.moves().promote("t", first.id()));
        store.await(first, Step.PROMOTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itComesToBePromotedEverywhereIfAMoveFollowsBetweenASwitchAndItsConfirmation(boolean isCancelled) {
        store.world()
                .backend()
                .setFaultInjector(call -> Optional.of(CallOutcome.REFUSED)
                        .filter(any -> call.facts(Fact.Confirmed.class).stream()
                                .anyMatch(it -> it.site().equals("west") && it.step() == Step.PROMOTED)));
        heal();
        store.world().runFor(ofSeconds(4));
        assertThat(statusOf(first).promotedEverywhere()).isFalse();

        MoveStatus second = store.move("t", "cold", 2);
        MoveStatus next = isCancelled ? cancel("east", second) : second;
        store.world().runFor(ofSeconds(4));
        store.world().backend().setFaultInjector(call -> Optional.empty());
        store.await(next, Step.PURGED);

        assertThat(statusOf(first).promotedEverywhere()).isTrue();
    }

    @Test
    void aRollbackDoesNotMakeItSo() {
        MoveStatus back = cancel("east", first);
        heal();
        store.world().runFor(ofSeconds(30));

        assertThat(statusOf(back).promotedEverywhere()).isTrue();
        assertThat(statusOf(first).promotedEverywhere()).isFalse();
    }

    @Test
    void theRollbackOfACancelThatCrossedItRetainsAsItDid() {
        MoveStatus back = cancel("west", first);
        heal();
        while (!statusOf(back).step().isAtLeast(Step.PROMOTED)) {
            store.world().runFor(ofSeconds(1).dividedBy(200));
        }

        Order forth = cancel("east", back).order();

        assertThat(back.order().kind()).isEqualTo(Order.Kind.CANCEL);
        assertThat(forth.kind()).isEqualTo(Order.Kind.ROLLBACK);
        assertThat(forth.terms().retain()).isEqualTo(ofHours(1));
    }

    private void heal() {
        store.world().nodes().heal();
    }

    private MoveStatus cancel(String site, MoveStatus move) {
        return store.ask(site, role -> role.moves().cancel("t", move.id(), true, "test"));
    }

    private MoveStatus statusOf(MoveStatus move) {
        return store.ask(role -> role.moves().status("t", move.id()));
    }
}
