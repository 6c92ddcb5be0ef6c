package dev.decant.store.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.store.port.Buckets;
import dev.decant.store.port.DamagedObject;
import dev.decant.store.port.Digests;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowFileTest {
    private static final Buckets.Compressor PLAIN = Buckets.NONE.compressor();

    private static List<Row> rowsOf(Random random) {
        return IntStream.rangeClosed(0, random.nextInt(300))
                .mapToObj(it -> {
                    Key key = Key.of("é" + it);
                    Version version = new Version(1 + random.nextInt(1_000), random.nextLong());
                    return random.nextInt(5) == 0
                            ? Row.deletion(key, version)
                            : Row.document(key, version, new byte[random.nextInt(1 << random.nextInt(17))]);
                })
                .sorted(Comparator.comparing(Row::key))
                .toList();
    }

    private static RowFile.Built build(List<Row> rows) {
        RowFile.Builder builder = new RowFile.Builder(PLAIN);
        rows.forEach(row -> builder.add(row.merge(Row.claiming(row.key(), 5_000))));
        builder.add(Row.claiming(Key.first(HashRange.ALL.to()), 5_000));
        return builder.build().orElseThrow();
    }

    private static List<Row> read(byte[] bytes) {
        List<Row> rows = new ArrayList<>();
        for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
            rows.addAll(RowFile.readBlock("the-file", in, PLAIN));
        }
        return rows;
    }

    @Property(tries = 50, seed = "1")
    void rowsComeBackWithoutTheirClaims(@ForAll long seed) {
        List<Row> rows = rowsOf(new Random(seed));

        RowFile.Built built = build(rows);

        assertThat(read(built.bytes())).isEqualTo(rows);
        assertThat(built.file().first()).isEqualTo(rows.get(0).key());
        assertThat(built.file().greatestMicros())
                .isEqualTo(rows.stream().mapToLong(Row::micros).max().orElseThrow());
    }

    @Property(tries = 200, seed = "1")
    void anyFlippedBitOrLostEndIsDamage(@ForAll long seed) {
        Random random = new Random(seed);
        RowFile.Built built = build(rowsOf(random));
        byte[] flipped = built.bytes().clone();
        // Often in the first block's head, which no checksum of a block covers.
        flipped[random.nextInt(random.nextBoolean() ? 12 : flipped.length)] ^= (byte) (1 << random.nextInt(8));

        for (byte[] damaged : List.of(flipped, Arrays.copyOf(built.bytes(), flipped.length - 1))) {
            assertThatThrownBy(() -> read(damaged))
                    .isInstanceOf(DamagedObject.class)
                    .hasMessageContaining("the-file");
            assertThatThrownBy(() -> Digests.check(built.file().name(), Optional.of(damaged)))
                    .isInstanceOf(DamagedObject.class);
        }
    }
}
