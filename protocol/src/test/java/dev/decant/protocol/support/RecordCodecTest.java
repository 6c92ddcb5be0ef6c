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
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    private static final MetadataRow PROMOTION =
            Orders.reached(Orders.move(2, 7), Step.PROMOTED).toRow();

    @Test
    void anOrderWithoutAMarkerFloorHasTheBytesOfTheLastRelease() {
        MetadataRow stored = new MetadataRow(
                "00000001000000020123456789abcdef01234567000000000000s10",
                1,
                HexFormat.of()
                        .parseHex("0201012030303030303030323031323334353637383961626364656630313233343536370466726f"
                                + "6d100120303030303030303230313233343536373839616263646566303132333435363706746172"
                                + "67657410912001bb1c0562617463680473697465026279cb1c0e6964656d706f74656e63794b6579"
                                + "012030303030303030323031323334353637383961626364656630313233343536370773746f7261"
                                + "67651034303030303030303130303030303030323031323334353637383961626364656630313233"
                                + "343536373030303030303030303030308822377f87b2"));

        assertThat(Fact.of(stored).toRow()).isEqualTo(stored);
    }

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
