package dev.decant.storage.disk;

import static dev.decant.storage.disk.Machine.await;
import static dev.decant.storage.disk.Rows.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.store.port.Disk;
import dev.decant.store.port.Disk.Column;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileLookupsTest {
    private static final int ROWS = 400_000;
    private static final int ROWS_OF_A_FILE = 16_000;
    private static final int LOOKUPS = 2_000;

    private final Random random = new Random(1);

    /** As long as a table's, and with as long a common start. */
    private static byte[] key(int row, String text) {
        return ByteBuffer.allocate(25 + text.length())
                .put(bytes("the storage's id."))
                .putLong(row * ((1L << 62) / ROWS))
                .put(bytes(text))
                .array();
    }

    private static byte[] value(int row) {
        return ByteBuffer.allocate(1_000).putInt(row).array();
    }

    @Test
    void withTwoHundredTimesAsManyRowsAsFitTheCacheAGetReadsOneBlockAndAnAbsentKeyNone(@TempDir Path folder)
            throws IOException {
        try (Machine machine = new Machine(folder, 1_000L * ROWS / 200)) {
            RocksDisk disk = machine.open();
            for (int first = 0; first < ROWS; first += ROWS_OF_A_FILE) {
                List<Disk.Entry> rows = IntStream.range(first, first + ROWS_OF_A_FILE)
                        .mapToObj(row -> new Disk.Entry(key(row, "present"), value(row)))
                        .toList();
                await(disk.ingest(List.of(disk.stage(rows))));
            }
            blocksOfALookup(machine, disk, "present");

            assertThat(blocksOfALookup(machine, disk, "present")).isBetween(0.9, 1.1);
            assertThat(blocksOfALookup(machine, disk, "absent")).isLessThan(0.05);

            List<Integer> many = random.ints(500, 0, ROWS).boxed().toList();
            assertThat(await(disk.get(
                            Column.ROWS,
                            many.stream().map(row -> key(row, "present")).toList())))
                    .map(it -> ByteBuffer.wrap(it.orElseThrow()).getInt())
                    .isEqualTo(many);
        }
    }

    private double blocksOfALookup(Machine machine, RocksDisk disk, String text) {
        machine.rowBlocks.set(0);
        machine.indexBlocks.set(0);
        for (int i = 0; i < LOOKUPS; i++) {
            int row = random.nextInt(ROWS);
            Optional<byte[]> found =
                    await(disk.get(Column.ROWS, List.of(key(row, text)))).get(0);
            assertThat(found.orElse(null)).isEqualTo(text.equals("present") ? value(row) : null);
        }
        return (machine.rowBlocks.get() + machine.indexBlocks.get()) / (double) LOOKUPS;
    }

    private static List<byte[]> keys(int count) {
        return IntStream.range(0, count).mapToObj(it -> bytes("k" + it)).toList();
    }

    private static Optional<byte[]> slowly(byte[] key) {
        long until = System.nanoTime() + 2 * FileLookups.SLOW_NANOS;
        while (System.nanoTime() - until < 0) {
            LockSupport.parkNanos(FileLookups.SLOW_NANOS);
        }
        return Optional.of(key);
    }

    @Test
    void slowLookupsAreSharedByABoundedNumberOfThreadsAndKeepTheirOrder() {
        AtomicInteger helpers = new AtomicInteger();
        List<byte[]> keys = keys(200);
        CompletableFuture<List<Optional<byte[]>>> all = new FileLookups.Shared(keys, FileLookupsTest::slowly, share -> {
                    helpers.incrementAndGet();
                    new Thread(share).start();
                })
                .begin();
        assertThat(all.join()).map(Optional::orElseThrow).isEqualTo(keys);
        assertThat(helpers).hasValue(FileLookups.MOST_THREADS - 1);
    }

    @Test
    void helpersThatNeverComeHoldUpNothing() {
        assertThat(new FileLookups.Shared(keys(20), FileLookupsTest::slowly, share -> {}).begin())
                .isCompleted();
    }

    @Test
    void aFailureOnAnyThreadFailsTheCallAndShowsNoKeyAsAbsent() {
        Function<byte[], Optional<byte[]>> damaged = key -> {
            if (Rows.text(key).equals("k150")) {
                throw Failures.passing("a bad block");
            }
            return slowly(key);
        };
        assertThatThrownBy(() ->
                        await(new FileLookups.Shared(keys(200), damaged, share -> new Thread(share).start()).begin()))
                .hasMessageContaining("a bad block");
    }
}
