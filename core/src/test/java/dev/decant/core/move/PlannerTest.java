package dev.decant.core.move;

import static dev.decant.core.catalog.Orders.*;
import static dev.decant.core.catalog.Step.*;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.core.catalog.Fact;
import dev.decant.core.catalog.Facts;
import dev.decant.core.catalog.Order;
import dev.decant.core.catalog.Step;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlannerTest {
    private static final long NOW = 2_000_000;

    private final Order created = creation(1, 0);
    private final Order move = move(2, 1);

    @Test
    void onlyItsHomeLetsAnOrderOutOfTheQueue() {
        assertThat(next("a", at(move, QUEUED))).isEqualTo(new Action.Admit());
        assertThat(next("b", at(move, QUEUED))).isEqualTo(new Action.AwaitAdmission());
    }

    @Test
    void eachStepWaitsForEverySite() {
        List<Step> steps = List.of(CREATED, MIRRORING, COPIED, PROMOTED, EXPIRED, DROPPED, PURGED);
        for (int i = 0; i < steps.size() - 1; i++) {
            Step step = steps.get(i);
            assertThat(next("a", at(move, step, "b"))).isEqualTo(new Action.Confirm(step));
            assertThat(next("a", at(move, step, "a"))).isEqualTo(new Action.AwaitSites(step, List.of("b")));
            assertThat(next("a", at(move, step, "a", "b")))
                    .isEqualTo(step == COPIED ? new Action.Reach(CONSISTENT) : new Action.Confirm(steps.get(i + 1)));
        }
    }

    @Test
    void aHeldMoveStopsAtConsistentUntilReleased() {
        Order held = move(2, 1, new Order.Terms(Duration.ZERO, true, 0, ""));
        assertThat(next("a", at(held, COPIED, "a", "b"))).isEqualTo(new Action.Reach(CONSISTENT));
        assertThat(next("a", at(held, CONSISTENT))).isEqualTo(new Action.AwaitRelease());
        assertThat(next("a", at(held, CONSISTENT).with(new Fact.Released(held.rank()))))
                .isEqualTo(new Action.Confirm(PROMOTED));
    }

    @Test
    void aPauseLastsUntilTheNextToggle() {
        Facts paused = at(move, MIRRORING).with(new Fact.Toggled(move.rank(), 1));
        assertThat(next("a", paused)).isEqualTo(new Action.AwaitResume());
        assertThat(next("a", paused.with(new Fact.Toggled(move.rank(), 2)))).isEqualTo(new Action.Confirm(MIRRORING));
    }

    @Test
    void theOldCopyIsRetainedUntilEverySitesClockSaysThatItsTimeIsOver() {
        Duration retain = Duration.ofSeconds(5);
        Facts promoted = at(move(2, 1, Order.Terms.retaining(retain)), PROMOTED, "a", "b");
        assertThat(next("a", promoted)).isEqualTo(new Action.AwaitRetention(move.rank(), retain, 6_000_000));
        assertThat(new Planner("a", SITES).next(promoted.lives().get(0), 6_000_000))
                .isEqualTo(new Action.EndRetention(List.of(move.rank())));

        Facts overInA = promoted.with(new Fact.Elapsed(move.rank(), "a"));
        assertThat(next("a", overInA)).isEqualTo(new Action.AwaitClocks(List.of("b")));
        assertThat(next("b", overInA)).isInstanceOf(Action.AwaitRetention.class);
        assertThat(next("a", overInA.with(new Fact.Elapsed(move.rank(), "b")))).isEqualTo(new Action.Confirm(EXPIRED));
    }

    @Test
    void theHomePurgesFirstAndCloses() {
        assertThat(next("b", at(move, PURGED))).isEqualTo(new Action.AwaitSites(PURGED, List.of("a")));
        assertThat(next("b", at(move, PURGED, "a"))).isEqualTo(new Action.Confirm(PURGED));
        assertThat(next("a", at(move, PURGED, "a", "b"))).isEqualTo(new Action.Close());
        assertThat(next("b", at(move, PURGED, "a", "b"))).isEqualTo(new Action.Finished());
    }

    @Test
    void aCreationEndsAtItsPromotionUnlessItOutranksAnother() {
        assertThat(next("a", at(created, PROMOTED, "a", "b"))).isEqualTo(new Action.Close());
        assertThat(next("a", at(creation(1, 9), PROMOTED, "a", "b"))).isEqualTo(new Action.Confirm(EXPIRED));
    }

    private Facts at(Order order, Step step, String... confirmedBy) {
        Facts facts = facts(reached(created, PROMOTED), reached(order, step));
        for (String site : confirmedBy) {
            facts = facts.with(confirmed(order, step, site));
        }
        return facts;
    }

    private static Action next(String site, Facts facts) {
        return new Planner(site, SITES).next(facts.lives().get(0), NOW);
    }
}
