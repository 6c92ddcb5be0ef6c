package dev.decant.mover.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.sim.World;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class BreaksTest {
    private static final int BEATS = 7_200;

    private final World world = new World(1, List.of("a"), Map.of("hot", true));
    private final Breaks breaks = new Breaks(world.boot("mover", "a"), Limits.STANDARD);

    @Test
    void aLongCopyStopsNowAndThen() {
        assertThat(shareStopped(beat -> false)).isBetween(0.02, 0.04);
    }

    @Test
    void oneThatCrawlsStopsOftenButMostlyRuns() {
        assertThat(shareStopped(beat -> true)).isBetween(0.15, 0.4);
    }

    @Test
    void shortCrawlsChangeNothing() {
        assertThat(shareStopped(beat -> beat % 30 > 0)).isLessThan(0.04);
    }

    private double shareStopped(IntPredicate crawling) {
        int stopped = 0;
        for (int beat = 0; beat < BEATS; beat++) {
            world.runFor(Limits.STANDARD.heartbeat());
            breaks.beat(crawling.test(beat));
            stopped += breaks.isOn() ? 1 : 0;
        }
        return (double) stopped / BEATS;
    }
}
