package dev.decant.core.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.core.catalog.Fact;
import dev.decant.core.catalog.Orders;
import dev.decant.core.catalog.Step;
import dev.decant.core.port.Line;
import dev.decant.core.port.Unavailable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class WireTest {
    private static final Line PROMOTION =
            Orders.reached(Orders.move(2, 7), Step.PROMOTED).toLine();

    @Test
    void aRecordOfTheFirstReleaseIsRefusedByName() {
        // What 0.1 stored for a fact without fields.
        assertRefused(() -> Wire.read(HexFormat.of().parseHex("ffffffff"), in -> ""), "Decant 0.1");
    }

    @Test
    void aRecordOfALaterFormatIsRefused() {
        byte[] version = {Wire.VERSION + 1};
        CRC32C crc = new CRC32C();
        crc.update(version);
        byte[] later =
                ByteBuffer.allocate(5).put(version).putInt((int) crc.getValue()).array();

        assertRefused(() -> Wire.read(later, in -> ""), "has format " + (Wire.VERSION + 1));
    }

    @Test
    void aFieldIsNeverSkipped() {
        assertRefused(() -> Wire.read(Wire.out().text("known").flag(true).seal(), Wire.In::text), "last known field");
    }

    @Test
    void aFactOfAnUnknownKindOrStepIsNeverTakenForNone() {
        String rank = Orders.rank(1, 2, 7).key();

        assertRefused(() -> Fact.of(new Line(rank + "x", 1, Wire.out().seal())), "no kind of fact has the code x");
        assertRefused(() -> Fact.of(new Line(rank + "s65", 1, PROMOTION.value())), "no Step has the code 101");
        assertRefused(() -> Fact.of(new Line("short", 1, PROMOTION.value())), "cannot be read");
    }

    /** The catalog decodes only the last step of each order. */
    @Test
    void theStepsOfAnOrderSortAsTheyFollowEachOther() {
        assertThat(Arrays.stream(Step.values())
                        .map(step ->
                                Orders.reached(Orders.move(2, 7), step).toLine().key()))
                .doesNotHaveDuplicates()
                .isSorted();
    }

    private static void assertRefused(ThrowingCallable read, String why) {
        assertThatThrownBy(read).isInstanceOf(Unavailable.class).hasMessageContaining(why);
    }
}
