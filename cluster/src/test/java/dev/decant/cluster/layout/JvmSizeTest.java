package dev.decant.cluster.layout;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmSizeTest {
    @ParameterizedTest
    @CsvSource({"8192, false, true", "512, false, true", "384, false, false", "768, true, false"})
    void aNodeHasHugePagesUnlessItIsTinyOrFrugal(int heapMiB, boolean frugal, boolean hasThem) {
        var options = new JvmSize(heapMiB, 0, frugal).optionsWithSmallStart();

        assertThat(options.contains("-XX:+UseTransparentHugePages")).isEqualTo(hasThem);
    }
}
