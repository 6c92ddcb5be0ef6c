package dev.decant.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BudgetRuleTest {
    /** The manual's table, and then what the lowest advice leaves and the highest gives. */
    @ParameterizedTest
    @CsvSource({
        "4, false, 0, 1, 100",
        "4, false, 0.1, 1, 49",
        "4, false, 0.2, 1, 30",
        "4, false, 0.5, 1, 10",
        "4, false, 1, 1, 5",
        "8, true, 0, 1, 100",
        "8, true, 0.1, 1, 9",
        "8, true, 0.2, 1, 5",
        "2, false, 1, 1, 7.5",
        "1, false, 0, 1, 100",
        "1, false, 0.1, 1, 18",
        "1, false, 0.2, 1, 9",
        "1, false, 0.5, 1, 5",
        "4, false, 0.3, 0.1, 17.5",
        "4, false, 0.6, 0.1, 8",
        "2, false, 0.3, 0.1, 14",
        "32, false, 0.3, 0.1, 5",
        "1, false, 0.1, 0.1, 5",
        "8, true, 0.1, 0.1, 5",
        "2, true, 0.3, 0.1, 7.5",
        "1, false, 0.1, 3, 18",
        "4, false, 0.1, 3, 49",
        "4, false, 0.3, 3, 25",
        "8, true, 0.1, 3, 27"
    })
    void theShareIsWhatTheManualSays(int cores, boolean sharesMachine, double taken, double part, double percent) {
        assertThat(100 * BudgetRule.share(cores, sharesMachine, taken, part)).isCloseTo(percent, within(0.5));
    }
}
