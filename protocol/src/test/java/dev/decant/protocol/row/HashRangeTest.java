package dev.decant.protocol.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HashRangeTest {
    @Test
    void aSearchOfAUnionFindsWhatALookAtEachRangeWould() {
        List<HashRange> union = List.of(new HashRange(2, 4), new HashRange(5, 6), new HashRange(8, 12));
        for (int from = 0; from < 14; from++) {
            for (int to = from; to < 14; to++) {
                HashRange range = new HashRange(from, to);
                assertThat(range.withinAny(union))
                        .isEqualTo(union.stream()
                                .map(range::within)
                                .filter(it -> !it.isEmpty())
                                .toList());
            }
        }
        assertThat(HashRange.ALL.withinAny(List.of())).isEmpty();
    }
}
