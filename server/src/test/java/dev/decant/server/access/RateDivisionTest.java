package dev.decant.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RateDivisionTest {
    private static final int RATE = 1000;

    @Test
    void theServersTogetherGiveATokenItsRateOrAllThatItAsksFor() {
        Random random = new Random(1);
        for (int round = 0; round < 1000; round++) {
            List<RateDivision.Demand> servers = Stream.generate(
                            () -> new RateDivision.Demand(RATE, random.nextInt(10) == 0 ? RATE : random.nextInt(200)))
                    .limit(1L + random.nextInt(20))
                    .toList();
            double cap = RateDivision.capFor(servers);

            double asked =
                    servers.stream().mapToDouble(RateDivision.Demand::perSecond).sum();
            double given = servers.stream()
                    .mapToDouble(it -> Math.min(cap, it.perSecond()))
                    .sum();
            assertThat(given).isCloseTo(Math.min(RATE, asked), within(1e-6));
            assertThat(cap * servers.size()).isGreaterThan(RATE - 1e-6);
        }
    }
}
