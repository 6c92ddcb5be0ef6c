package dev.decant.storage.disk;

import static dev.decant.storage.disk.Machine.await;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.Image;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** Bytes that are intact, but of another place or time, as a lost write or a restored file leaves them. */
@Timeout(300)
class MisplacedBytesTest {
    private static final int ROWS = 12;
    private static final int VALUE_BYTES = 70_000;

    enum Made {
        FLUSHED,
        STAGED,
        FROM_AN_IMAGE
    }

    @TempDir
    Path folder;

    private Machine machine;
    private RocksDisk disk;

    @BeforeEach
    void start() throws IOException {
        machine = new Machine(folder, 32 << 20);
        disk = machine.open();
        disk.vouch(Rows.bytes("votes"));
    }

    @AfterEach
    void stop() {
        machine.close();
    }

    @ParameterizedTest
    @EnumSource
    void anOlderFilesContentIsNotBelievedWhileItRuns(Made made) throws IOException {
        giveTheNewerFileTheOldersContent(made);

        assertDamaged(() -> Rows.in(disk));
    }

    @ParameterizedTest
    @EnumSource
    void norAfterARestart(Made made) throws IOException {
        giveTheNewerFileTheOldersContent(made);
        machine.restart(false);

        assertDamaged(() -> Rows.in(machine.open()));
    }

    @ParameterizedTest
    @EnumSource
    void andItIsFoundThoughNobodyReadsIt(Made made) throws IOException {
        giveTheNewerFileTheOldersContent(made);

        Throwable found = catchThrowable(
                () -> machine.files(".*\\.sst").forEach(any -> disk.scrubber().checkNext()));

        assertThat(found).isNotNull();
        assertThat(machine.failure.join().kind()).isEqualTo(DiskFailure.Kind.DAMAGED);
    }

    @Test
    void theSearchForItWarnsOfNoSoundFile() throws IOException {
        fileOf(version(1), Made.FLUSHED);
        fileOf(version(2), Made.FLUSHED);
        Logger log = (Logger) LoggerFactory.getLogger("rocksdb");
        ListAppender<ILoggingEvent> logged = new ListAppender<>();
        logged.start();
        log.addAppender(logged);
        log.setLevel(Level.WARN);
        try {
            machine.files(".*\\.sst").forEach(any -> disk.scrubber().checkNext());
        } finally {
            log.detachAppender(logged);
            log.setLevel(null);
        }

        assertThat(logged.list).isEmpty();
    }

    /** Each row has a block of its own, and the third is written over the fifth with its checksum. */
    @ParameterizedTest
    @EnumSource
    void aBlockIsNotBelievedAtAnotherOffsetOfItsOwnFile(Made made) throws IOException {
        List<Disk.Entry> entries = version(1);
        Path file = fileOf(entries, made);
        byte[] bytes = Files.readAllBytes(file);
        int block = offsetOf(entries.get(1), bytes) - offsetOf(entries.get(0), bytes);
        assertThat(offsetOf(entries.get(5), bytes) - offsetOf(entries.get(0), bytes))
                .isEqualTo(5 * block);
        System.arraycopy(bytes, 2 * block, bytes, 4 * block, block);
        Files.write(file, bytes, WRITE);

        assertDamaged(
                () -> await(disk.get(Disk.Column.ROWS, List.of(entries.get(4).key()))));
    }

    @Test
    void aFileThatChangesBeforeItIsIngestedGivesNoRow() throws IOException {
        Disk.StagedFile staged = disk.stage(version(1));
        Path staging = machine.replica().resolve(Staging.FOLDER);
        Path file = staging.resolve(Folders.names(staging).get(0));
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes, WRITE);

        assertDamaged(() -> {
            await(disk.ingest(List.of(staged)));
            Rows.in(disk);
        });
    }

    /** As when all of a machine's files are restored while it runs. */
    @ParameterizedTest(name = "it is written over the file: {0}")
    @ValueSource(booleans = {false, true})
    void aCopyOfTheProofThatComesBackWithAnOldDiskProvesNothing(boolean isInPlace) throws Exception {
        await(disk.close());
        Path proof = proofFile();
        Path copy = Files.copy(proof, folder.resolve("proof"), COPY_ATTRIBUTES);
        writeAndPutTheDiskBack();
        // A file's times have the grain of the kernel's tick.
        Thread.sleep(30);
        if (isInPlace) {
            Files.write(proof, Files.readAllBytes(copy));
        } else {
            Files.copy(copy, proof, COPY_ATTRIBUTES, REPLACE_EXISTING);
        }

        assertThat(machine.open().proof()).isEmpty();
    }

    @Test
    void noFlippedByteOfTheProofVouchesForAnOldDisk() throws IOException {
        await(disk.close());
        writeAndPutTheDiskBack();
        byte[] whole = Files.readAllBytes(proofFile());
        // Or it would be refused as a copy, whatever it holds.
        Arrays.fill(whole, Proof.STAMP, Proof.STAMP + Long.BYTES, (byte) 0);

        for (int at : List.of(0, 7, 8, 15, 16, 23, 30, 31, 256, 259, 260, 768, 771, 772, 1024, 1028)) {
            byte[] flipped = whole.clone();
            flipped[at] ^= (byte) 0x81;
            Files.write(proofFile(), flipped);
            disk = machine.open();
            assertThat(disk.proof()).as("at %d", at).isEmpty();
            await(disk.close());
        }
    }

    private Path proofFile() throws IOException {
        return machine.memory.resolve(Folders.names(machine.memory).get(0));
    }

    private void writeAndPutTheDiskBack() throws IOException {
        Machine.copy(machine.replica(), folder.resolve("old"));
        disk = machine.open();
        await(disk.write(Rows.put("acknowledged", "1")));
        await(disk.close());
        Machine.copy(folder.resolve("old"), machine.replica());
    }

    private void giveTheNewerFileTheOldersContent(Made made) throws IOException {
        byte[] older = Files.readAllBytes(fileOf(version(1), made));
        Files.write(fileOf(version(2), made), older, WRITE);
    }

    /** Every version has the same keys, and values that do not compress, so their files have their blocks at the same offsets. */
    private static List<Disk.Entry> version(int number) {
        Random random = new Random(number);
        return Rows.entries("k", ROWS).stream()
                .map(it -> {
                    byte[] value = new byte[VALUE_BYTES];
                    random.nextBytes(value);
                    return new Disk.Entry(it.key(), value);
                })
                .toList();
    }

    private Path fileOf(List<Disk.Entry> entries, Made made) throws IOException {
        List<Path> before = machine.files(".*\\.sst");
        switch (made) {
            case FLUSHED -> {
                await(disk.write(Rows.putAll(entries)));
                disk.database().flush();
            }
            case STAGED -> await(disk.ingest(List.of(disk.stage(entries))));
            case FROM_AN_IMAGE ->
                await(disk.ingest(List.of(
                        disk.images().stage(Image.of(Rows.image(disk, entries, 1 << 20)), Rows.FIRST, Rows.LAST))));
        }
        return machine.files(".*\\.sst").stream()
                .filter(it -> !before.contains(it))
                .max(Comparator.comparingLong(it -> it.toFile().length()))
                .orElseThrow();
    }

    private static int offsetOf(Disk.Entry entry, byte[] file) {
        return new String(file, StandardCharsets.ISO_8859_1)
                .indexOf(new String(entry.value(), 0, 32, StandardCharsets.ISO_8859_1));
    }

    private static void assertDamaged(ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        DiskFailure.class,
                        it -> assertThat(it.kind()).as(it.getMessage()).isEqualTo(DiskFailure.Kind.DAMAGED));
    }
}
