package dev.decant.protocol.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.MetadataRow;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** The list of formats has one sample of an order, with a floor of markers. One that restores has none, and must still end with its source. */
class RestoringOrderTest {
    @Test
    void itsBytesStayAsTheyWereReleased() {
        Fact fact = Orders.reached(Orders.creation(1, 7).restoring("main point t"), Step.CREATED);

        MetadataRow row = fact.toRow();

        assertThat(HexFormat.of().formatHex(row.value()))
                .isEqualTo(
                        "0201000120303030303030303130303030303030303030303030303030303030303030303703686f741000000000016104746573740000000000000c6d61696e20706f696e742074c373b884");
        assertThat(Fact.of(row)).isEqualTo(fact);
    }
}
