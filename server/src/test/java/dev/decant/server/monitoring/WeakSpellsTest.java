package dev.decant.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WeakSpellsTest {
    private static final long MINUTE = Duration.ofMinutes(1).toNanos();

    @Test
    void spellsOfDifferentGroupsDoNotAddUp() {
        WeakSpells spells = new WeakSpells();
        spells.longestAmong(Set.of(1L), 0);
        assertThat(spells.longestAmong(Set.of(1L, 2L), MINUTE)).isEqualTo(60);
        assertThat(spells.longestAmong(Set.of(2L), 2 * MINUTE)).isEqualTo(60);
        assertThat(spells.longestAmong(Set.of(1L), 3 * MINUTE)).isZero();
    }
}
