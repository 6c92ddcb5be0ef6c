package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.sim.CallCensus.Count;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * What a node, a request and a move cost must not grow with the cluster. Each size is three times the last, so a cost that grows with it
 * is soon far out. {@code -Dsizes=24,96,384} rehearses larger ones, and the output names the calls that are made most.
 */
@Tag("slow")
class FlatCostsTest {
    private static final double FLAT = 1.25;

    /** A rare chore may fall into the idle count or into another one, and weighs up to so many calls there. */
    private static final double CHORES = 0.4;

    private record Costs(Count idle, Count get, Count put, Count move) {}

    private static List<Costs> bySize;

    @BeforeAll
    static void count() {
        bySize = Stream.of(System.getProperty("sizes", "12,36,108").split(","))
                .map(Integer::parseInt)
                .map(nodes -> {
                    CallCensus census = new CallCensus(nodes);
                    Costs costs = new Costs(census.idle(), census.gets(), census.puts(), census.moves());
                    System.out.printf(
                            ">> %d nodes in a site%n>>  idle %s%n>>  get %s%n>>  put %s%n>>  move %s%n",
                            nodes, costs.idle, costs.get, costs.put, costs.move);
                    return costs;
                })
                .toList();
    }

    @Test
    void anIdleNode() {
        assertFlat(Costs::idle);
    }

    @Test
    void aGet() {
        assertFlat(Costs::get);
    }

    @Test
    void aPut() {
        assertFlat(Costs::put);
    }

    @Test
    void aMove() {
        assertFlat(Costs::move);
    }

    private static void assertFlat(Function<Costs, Count> cost) {
        Count smallest = cost.apply(bySize.get(0));
        assertThat(smallest.all()).isPositive();
        for (int size = 1; size < bySize.size(); size++) {
            Count before = cost.apply(bySize.get(size - 1));
            Count now = cost.apply(bySize.get(size));
            assertThat(now.all()).as("%s, after %s", now, before).isLessThan(FLAT * before.all());
            // Three nodes take all of these, so a few more for each node or request would be too many.
            assertThat(now.atCatalog())
                    .as("at the catalog: %s, after %s", now, before)
                    .isLessThan(FLAT * Math.max(0, before.atCatalog()) + CHORES);
        }
    }
}
