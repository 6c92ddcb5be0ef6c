package dev.decant.storage.disk;

import static dev.decant.storage.disk.Machine.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.store.port.DiskFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** What a node assumes of RocksDB, and RocksDB would not do by default, or might stop doing in another release. */
@Timeout(300)
class RocksAssumptionsTest {
    /** RocksDB tries its first recovery at once, and the next after five seconds. */
    private static final int WATCHED_MILLIS = 7000;

    @TempDir
    Path folder;

    private Machine machine;
    private RocksDisk disk;

    @BeforeEach
    void start() throws IOException {
        machine = new Machine(folder, 32 << 20);
        disk = machine.open();
    }

    @AfterEach
    void stop() {
        machine.close();
    }

    @Test
    void afterAFullDiskOnlyTheReplicaRecoversTheDatabase() throws Exception {
        await(disk.write(Rows.put("a", "confirmed")));
        // Past the Database, which would fail at the first error and so hide what RocksDB does next.
        RocksDB rocks = disk.database().use(it -> it);
        List<Path> nextFiles = new ArrayList<>();
        for (int number = 1; number < 100; number++) {
            Path file = machine.replica().resolve("%06d.sst".formatted(number));
            nextFiles.add(Files.createSymbolicLink(file, Path.of("/dev/full")));
        }
        try (FlushOptions now = new FlushOptions()) {
            assertThatThrownBy(() -> rocks.flush(now, disk.database().handles()))
                    .hasMessageContaining("No space");
        }
        for (Path file : nextFiles) {
            Files.deleteIfExists(file);
        }

        for (int waited = 0; waited < WATCHED_MILLIS; waited += 100) {
            assertThatThrownBy(() -> rocks.delete(Rows.bytes("none"))).isInstanceOf(RocksDBException.class);
            Thread.sleep(100);
        }
        disk.watch().look(false);
        assertThat(machine.failure.get().kind()).isEqualTo(DiskFailure.Kind.PASSING);
        disk.close().get();
        RocksDisk again = machine.open();
        await(again.write(Rows.put("b", "later")));
        assertThat(Rows.in(again)).containsOnlyKeys("a", "b");
    }

    /** RocksDB counts every file as too young while the delay reaches back to before 1970. */
    @Test
    void noIngestedFileGrowsOldEnoughToBeWrittenAgain() throws IOException {
        String name = "bottommost_file_compaction_delay=";
        assertThat(Files.readAllLines(machine.files("OPTIONS-\\d+").get(0)))
                .map(String::strip)
                .filteredOn(line -> line.startsWith(name))
                .map(line -> Instant.ofEpochSecond(Long.parseLong(line.substring(name.length()))))
                .isNotEmpty()
                .allMatch(until -> until.isAfter(Instant.parse("2100-01-01T00:00:00Z")));
    }

    @Test
    void anOpeningAddsNoThreadToASmallNodesTwo() {
        assertThat(Env.getDefault().getBackgroundThreads(Priority.LOW)).isEqualTo(2);
    }

    /** A file that was changed would no longer match its checksum, nor its copies on other replicas. */
    @Test
    void anIngestWritesNothingIntoItsFiles() {
        try (IngestExternalFileOptions options = new IngestExternalFileOptions()) {
            assertThat(options.writeGlobalSeqno()).isFalse();
        }
    }
}
