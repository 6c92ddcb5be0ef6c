package dev.decant.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.lab.history.ReadsHistory;
import dev.decant.lab.history.ReadsHistory.Awaited;
import dev.decant.lab.history.ReadsHistory.Fed;
import dev.decant.lab.history.ReadsHistory.Listed;
import dev.decant.lab.history.ReadsHistory.State;
import dev.decant.lab.history.ReadsHistory.Wrote;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadsCheckerTest {
    private static final State OLD = new State("p/a", "1", "{}");
    private static final State A = new State("p/a", "2", "{\"n\":2}");
    private static final State B = new State("p/b", "1", "{}");
    private static final State GONE = new State("p/c", "1", null);
    private static final long REPAIRED = 100;

    @Test
    void aGoodHistoryPasses() {
        assertThat(broken(history -> {
                    history.reads().add(new Awaited("west", "p/a", "1", A));
                    history.reads().add(new Awaited("west", "p/c", "1", null));
                    history.listings().add(new Listed("east", 50, "p/", true, List.of(B, A)));
                    history.listings().add(new Listed("west", 50, "p/", false, List.of(OLD)));
                    history.feeds().add(new Fed("west", 50, List.of(), true));
                    history.feeds().add(new Fed("west", 60, List.of(B, GONE, A, B), false));
                    history.feeds().add(new Fed("west", 101, List.of(), true));
                }))
                .isEmpty();
    }

    @Test
    void aReadBelowTheVersionThatItNamedIsFound() {
        assertThat(broken(it -> it.reads().add(new Awaited("west", "p/a", "2", OLD))))
                .containsOnly(ViolationKind.NOT_AT_LEAST);
        assertThat(broken(it -> it.reads().add(new Awaited("west", "p/a", "2", null))))
                .containsOnly(ViolationKind.NOT_AT_LEAST);
    }

    @Test
    void aListingThatIsOutOfOrderOrStaleIsFound() {
        assertThat(listed(B, A)).containsOnly(ViolationKind.OUT_OF_ORDER);
        assertThat(listed(A, A, B)).containsOnly(ViolationKind.OUT_OF_ORDER);
        assertThat(listed(A)).containsOnly(ViolationKind.STALE_READ);
        assertThat(listed(OLD, B)).containsOnly(ViolationKind.STALE_READ);
        assertThat(listed(A, B, new State("p/c", "2", "{}"))).containsOnly(ViolationKind.PHANTOM);
    }

    @Test
    void aFeedThatLeavesOutAChangeIsFound() {
        assertThat(fed("east", 50, A, B)).containsOnly(ViolationKind.CHANGE_NOT_REPORTED);
        assertThat(fed("west", 101, OLD, B, GONE)).containsOnly(ViolationKind.CHANGE_NOT_REPORTED);
    }

    private static Set<ViolationKind> listed(State... found) {
        return broken(it -> it.listings().add(new Listed("east", 50, "p/", false, List.of(found))));
    }

    private static Set<ViolationKind> fed(String site, long caughtUp, State... changes) {
        return broken(it -> it.feeds()
                .addAll(List.of(new Fed(site, 40, List.of(changes), false), new Fed(site, caughtUp, List.of(), true))));
    }

    private static Set<ViolationKind> broken(Consumer<ReadsHistory> answers) {
        ReadsHistory history = new ReadsHistory();
        Stream.of(OLD, A, B, GONE).forEach(state -> history.writes().add(new Wrote("east", 10, state)));
        answers.accept(history);
        return ReadsChecker.check(history, REPAIRED).broken().keySet();
    }
}
