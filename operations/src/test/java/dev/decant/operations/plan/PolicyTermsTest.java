package dev.decant.operations.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.RequestRefused;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PolicyTermsTest {
    @Property
    void aWindowIsReadBackOrRefusedByName(
            @ForAll @IntRange(max = 25) int hour, @ForAll @IntRange(max = 61) int minute, @ForAll String noise) {
        String text = "06:30-%02d:%02d".formatted(hour, minute);
        if ((hour < 24 && minute < 60 && !text.equals("06:30-06:30")) || text.endsWith("24:00")) {
            assertThat(DailyWindow.parse(text)).hasToString(text);
        } else {
            assertThatThrownBy(() -> DailyWindow.parse(text)).hasMessageStartingWith("\"window\"");
        }
        assertThatThrownBy(() -> DailyWindow.parse(text + " " + noise)).isInstanceOf(RequestRefused.class);
    }

    @ParameterizedTest
    @CsvSource({
        "01:00-06:00, 59, false",
        "01:00-06:00, 60, true",
        "01:00-06:00, 360, false",
        "22:00-02:00, 1439, true",
        "22:00-02:00, 1450, true",
        "22:00-02:00, 720, false",
        "00:00-24:00, 0, true"
    })
    void aWindowMaySpanMidnight(String window, long minute, boolean isInside) {
        assertThat(DailyWindow.parse(window).contains(minute * 60_000_000)).isEqualTo(isInside);
    }

    @Property
    void aReasonOutlastsItsPlanFile(
            @ForAll MoveReason.Kind kind,
            @ForAll @IntRange int figure,
            @ForAll Optional<Integer> source,
            @ForAll String noise) {
        MoveReason reason = new MoveReason(kind, figure, source.map(Integer::toUnsignedLong));
        assertThat(MovePlan.parse("t shards=2 because=" + reason).moves().get(0).because())
                .contains(reason);
        assertThat(MovePlan.parse("t shards=2 because=x" + noise).problems()).isNotEmpty();
    }
}
