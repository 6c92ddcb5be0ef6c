package dev.decant.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DiskTrendsTest {
    private static final long DAY = Duration.ofDays(1).toMillis();
    private static final DiskTrends.Reading FIRST = new DiskTrends.Reading(0, 1000);

    private DiskTrends.Trend trend = new DiskTrends.Trend("n", FIRST, FIRST);

    @Test
    void thereIsNoForecastAtFirstNorForADiskThatEmpties() {
        assertThat(trend.daysUntilFull(1000, 900)).isEmpty();
        assertThat(trend.daysUntilFull(DAY, 1001)).isEmpty();
        assertThat(trend.daysUntilFull(DAY, 900)).contains(9.0);
    }

    @Test
    void aGrowthThatHasSlowedIsForgottenWithinSixDays() {
        for (int day = 1; day <= 9; day++) {
            trend = trend.after(
                    new DiskTrends.Reading(day * DAY, 1000 - 100 * Math.min(day, 3) - 10 * Math.max(0, day - 3)));
        }
        assertThat(trend.daysUntilFull(9 * DAY, 640)).contains(64.0);
    }
}
