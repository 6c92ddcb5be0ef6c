package dev.decant.protocol.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Orders;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Unavailable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    private static final MetadataRow PROMOTION =
            Orders.reached(Orders.move(2, 7), Step.PROMOTED).toRow();

    @Test
    void anOrderKeepsItsMarkerFloorWhetherItCollectsOrOnlyRepeatsThat() {
        for (Optional<Duration> age :
                List.of(Optional.<Duration>empty(), Optional.of(Duration.ZERO), Optional.of(Duration.ofDays(7)))) {
            Order.Terms terms = new Order.Terms(Duration.ZERO, false, 0, "", age);
            Fact fact = Orders.reached(Orders.move(2, 7, terms).withMarkerFloor(9), Step.PROMOTED);
            assertThat(Fact.of(fact.toRow())).isEqualTo(fact);
        }
    }

    @Test
    void anOrderKeepsItsVersionFloorAndWithoutOneItsOldBytes() {
        Fact floored = Orders.reached(Orders.move(2, 7).withVersionFloor(1), Step.PROMOTED);
        byte[] bytes = floored.toRow().value();
        int fields = PROMOTION.value().length - Integer.BYTES;

        assertThat(Fact.of(floored.toRow())).isEqualTo(floored);
        assertThat(bytes).hasSize(PROMOTION.value().length + 1).startsWith(Arrays.copyOf(PROMOTION.value(), fields));
    }

    @Test
    void aRecordOfALaterFormatIsRefused() {
        byte[] version = {RecordCodec.VERSION + 1};
        CRC32C crc = new CRC32C();
        crc.update(version);
        byte[] later =
                ByteBuffer.allocate(5).put(version).putInt((int) crc.getValue()).array();

        assertRefused(() -> RecordCodec.read(later, in -> ""), "has format " + (RecordCodec.VERSION + 1));
    }

    @Test
    void aFieldIsNeverSkipped() {
        assertRefused(
                () -> RecordCodec.read(
                        RecordCodec.out().text("known").flag(true).seal(), RecordCodec.In::text),
                "last known field");
    }

    @Test
    void aFactOfAnUnknownKindOrStepIsNeverTakenForNone() {
        String rank = Orders.rank(1, 2, 7).key();

        assertRefused(
                () -> Fact.of(new MetadataRow(rank + "x", 1, RecordCodec.out().seal())),
                "no kind of fact has the code x");
        assertRefused(() -> Fact.of(new MetadataRow(rank + "s65", 1, PROMOTION.value())), "no Step has the code 101");
        assertRefused(() -> Fact.of(new MetadataRow("short", 1, PROMOTION.value())), "cannot be read");
    }

    /** The catalog decodes only the last step of each order. */
    @Test
    void theStepsOfAnOrderSortAsTheyFollowEachOther() {
        assertThat(Arrays.stream(Step.values())
                        .map(step ->
                                Orders.reached(Orders.move(2, 7), step).toRow().key()))
                .doesNotHaveDuplicates()
                .isSorted();
    }

    private static void assertRefused(ThrowingCallable read, String why) {
        assertThatThrownBy(read).isInstanceOf(Unavailable.class).hasMessageContaining(why);
    }
}
