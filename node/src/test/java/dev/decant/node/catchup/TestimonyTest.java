package dev.decant.node.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TestimonyTest {
    private static final List<String> SITE = List.of("a", "b", "c");

    private final Testimony<String> testimony = new Testimony<>();

    @Test
    void mostOfASitesWitnessesSpeakForIt() {
        assertThat(testimony.speaksFor(SITE)).isFalse();
        testimony.take("a", 7);
        assertThat(testimony.speaksFor(SITE)).isFalse();
        testimony.take("b", 7);
        assertThat(testimony.speaksFor(SITE)).isTrue();
    }

    @Test
    void oneThatHasLostItsMemoryCountsOnlyWhenAllHaveAnswered() {
        testimony.take("a", 7);
        testimony.take("b", 0);
        assertThat(testimony.speaksFor(SITE)).isFalse();
        assertThat(testimony.silentAmong(SITE)).containsExactly("c");
        testimony.take("c", 0);
        assertThat(testimony.speaksFor(SITE)).isTrue();
    }
}
