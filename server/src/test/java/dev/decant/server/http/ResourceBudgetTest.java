package dev.decant.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ResourceBudgetTest {
    private final ResourceBudget budget = new ResourceBudget(null, "bytes", 90, Duration.ZERO);

    @Test
    void eachTokenLeavesRoomForTheNextAndAllTogetherAreBounded() {
        assertThat(fill("first")).isEqualTo(90);
        assertThat(fill("second")).isEqualTo(30);
        assertThat(fill("third")).isEqualTo(10);
        assertThat(budget.tryTake("fourth", 6)).isFalse();
        assertThat(budget.tryTake("fourth", 5)).isTrue();

        budget.giveBack("first", 90);
        assertThat(fill("first")).isEqualTo(60);
    }

    private int fill(String token) {
        int taken = 0;
        while (budget.tryTake(token, 1)) {
            taken++;
        }
        return taken;
    }
}
