package dev.decant.store.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.row.Version;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TaggedTest {
    private static final HexFormat HEX = HexFormat.of();

    record Old(@Tag(1) long number, @Tag(2) String text) {}

    record New(
            @Tag(1) long number,
            @Tag(2) String text,
            @Tag(3) boolean flag,
            @Tag(Tag.FIRST_HINT) String hint) {}

    record All(
            @Tag(1) List<Long> numbers,
            @Tag(2) Optional<Integer> maybe,
            @Tag(3) List<Old> nested,
            @Tag(4) Row row,
            @Tag(5) RowHead head,
            @Tag(6) ShardRecord shard,
            @Tag(7) Duration time) {}

    @Test
    void theBytesAreThoseOfProtocolBuffers() {
        assertThat(HEX.formatHex(Tagged.encode(new Old(150, "hi")))).isEqualTo("08960112026869");
        assertThat(Tagged.encode(new Old(0, ""))).isEmpty();
    }

    @Test
    void anOlderReleaseRefusesANewFieldOnlyIfItIsUsedAndIsNoHint() {
        assertThat(Tagged.decode(Old.class, Tagged.encode(new New(1, "a", false, "hint"))))
                .isEqualTo(new Old(1, "a"));
        assertThatThrownBy(() -> Tagged.decode(Old.class, Tagged.encode(new New(1, "a", true, ""))))
                .isInstanceOf(Unavailable.class)
                .hasMessageContaining("field 3");
    }

    @Property(seed = "1")
    void everyKindOfFieldComesBack(@ForAll List<Long> numbers, @ForAll int small, @ForAll String text) {
        All all = sample(numbers, small, new String(text.getBytes(UTF_8), UTF_8));
        ByteBuffer in = ByteBuffer.wrap(Tagged.encode(new Old(7, "head"), all));

        assertThat(Tagged.decodeHead(Old.class, in)).isEqualTo(new Old(7, "head"));
        assertThat(Tagged.decode(All.class, in)).isEqualTo(all);
    }

    @Property(seed = "2", tries = 20_000)
    void damagedBytesAreReadOrRefusedButCrashNothing(@ForAll Random random) {
        byte[] whole = Tagged.encode(sample(List.of(1L, -1L), 3, "text"));
        byte[] bytes = Arrays.copyOf(whole, random.nextBoolean() ? whole.length : 1 + random.nextInt(whole.length));
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        try {
            All read = Tagged.decode(All.class, bytes);
            assertThat(Tagged.decode(All.class, Tagged.encode(read))).isEqualTo(read);
        } catch (Unavailable refused) {
            assertThat(refused).hasMessageContaining("cannot be read");
        }
    }

    private static All sample(List<Long> numbers, int small, String text) {
        Row row = Row.document(Key.of(text), new Version(5, small), new byte[Math.floorMod(small, 40_000)])
                .merge(Row.claiming(Key.of(text), small));
        LogVector vector = LogVector.of(small, 4).raise(LogVector.of(-9, 1));
        ShardRecord shard =
                new ShardRecord(Shard.ofCatalog(1), ShardState.SEALED, text, Lineage.NONE.raise("s", vector), vector);
        return new All(
                numbers,
                Optional.of(small).filter(it -> it % 2 == 0),
                List.of(new Old(0, ""), new Old(small, text)),
                row,
                row.head(),
                shard,
                Duration.ofMillis(small));
    }
}
