package dev.decant.node.changes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.bulk.BulkNode.ChangePage;
import dev.decant.bulk.LoggedChange;
import dev.decant.node.changes.ChangeLogFolder.History;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeChangeLogTest {
    private static final String KEYSPACE = "decant_hot";
    private static final String STORAGE = "0123456789abcdef".repeat(2);
    private static final long MAX_BYTES = 1 << 20;

    private Path dir;
    private ChangeLogFolder folder;
    private NodeChangeLog log;

    @BeforeEach
    void found(@TempDir Path root) throws IOException {
        dir = root.resolve("changes");
        start(History.FOUNDING);
        folder.cover(Set.of());
    }

    @Test
    void aSegmentIsAStoredFormat() {
        ChangeSegment segment = new ChangeSegment(dir, 1, 2, 3, 4, 4);
        ByteBuffer entry = ByteBuffer.allocate(ChangeSegment.ENTRY_BYTES);
        segment.encode(4, 5, LoggedChange.of("ab".repeat(16), 6, new HashRange(7, 8), Source.FILE), entry);

        assertThat(segment.file())
                .hasFileName("v1-0000000000000001-0000000000000002-0000000000000003-0000000000000004.changes");
        assertThat(entry.array())
                .asHexString()
                .isEqualTo("AB".repeat(16) + "00000005" + "00000006" + "0000000000000007" + "0000000000000008" + "03"
                        + "8D394ACE");
    }

    @Test
    void aKillKeepsAllThatLiesBeforeAMark() throws IOException {
        append(0, 5_000);
        Mark mark = log.mark();
        append(5_000, 5_010);
        folder.cover(Set.of("flushed"));
        folder.coverMore(Set.of("loaded"));

        start(History.UNTOUCHED);
        start(History.UNTOUCHED);
        append(5_010, 5_020);

        assertThat(folder.coveredAtStart()).contains(Set.of("flushed", "loaded"));
        assertThat(read(mark)).contains(changes(5_000, 5_020));
        assertThat(read(Mark.BEGINNING)).contains(changes(0, 5_020));
    }

    @Test
    void aStoragesChangesAreFoundAmongThoseOfOthersAcrossARestart() throws IOException {
        LoggedChange other = LoggedChange.of("cd".repeat(16), 4, new HashRange(0, 1), Source.LOCAL_WRITE);
        for (int i = 0; i < 200; i++) {
            if (i == 100) {
                log.mark();
                start(History.UNTOUCHED);
            }
            log.append(KEYSPACE, Collections.nCopies(i % 150, other));
            append(i, i + 1);
        }

        assertThat(read(Mark.BEGINNING)).contains(changes(0, 200));
    }

    @Test
    void aDiskThatMayBeAnOldOneStartsANewLog() throws IOException {
        Mark mark = log.mark();

        start(History.ALTERED);

        assertThat(read(mark)).isEmpty();
        assertThat(read(Mark.BEGINNING)).isEmpty();
        assertThat(folder.coveredAtStart()).isEmpty();
    }

    @Test
    void positionsThatWereLostAreNotUsedAgain() throws IOException {
        append(0, 10);
        Mark lost = log.mark();
        cutShort(segments().get(0), ChangeSegment.ENTRY_BYTES + 1);

        start(History.UNTOUCHED);
        append(10, 100);

        assertThat(read(lost)).isEmpty();
    }

    @Test
    void aLogThatLacksEntriesOfFlushedRowsIsNotContinued() throws IOException {
        for (int fromTheEnd = 1; fromTheEnd <= 2; fromTheEnd++) {
            start(History.ALTERED);
            Mark mark = log.mark();
            append(0, 4_000);
            folder.cover(Set.of("flushed"));
            cutShort(segments().get(segments().size() - fromTheEnd), ChangeSegment.ENTRY_BYTES);

            start(History.UNTOUCHED);

            assertThat(read(mark)).isEmpty();
        }
    }

    @Test
    void damageToAnyByteMakesMarksUnknownAndTheLogGoesOn() throws IOException {
        for (int at = 0; at < ChangeSegment.ENTRY_BYTES; at++) {
            Mark mark = log.mark();
            append(0, 1);
            log.mark();
            byte[] bytes = Files.readAllBytes(segments().get(0));
            bytes[at] ^= 1;
            Files.write(segments().get(0), bytes);

            assertThat(read(mark)).isEmpty();
            assertThat(log.mark().log()).isNotEqualTo(mark.log());
        }
    }

    @Test
    void aLogOfAnotherFormatIsReplaced() throws IOException {
        Mark mark = log.mark();
        Files.createFile(dir.resolve("v2-next" + ChangeSegment.SUFFIX));

        start(History.UNTOUCHED);

        assertThat(read(mark)).isEmpty();
        assertThat(segments()).hasSize(1);
    }

    @Test
    void anOverflowDropsOnlyTheOldest() throws IOException {
        Mark old = log.mark();
        append(0, 100_000);
        Mark recent = log.mark();
        append(0, 10_000);

        assertThat(read(old)).isEmpty();
        assertThat(read(Mark.BEGINNING)).isEmpty();
        assertThat(read(recent)).contains(changes(0, 10_000));
        assertThat(segments().stream().mapToLong(file -> file.toFile().length()).sum())
                .isLessThanOrEqualTo(MAX_BYTES);
    }

    @Test
    void aDiskThatRefusesTheLogFailsNoWriteAndNoMarkOutlivesIt() throws IOException {
        Mark mark = log.mark();
        Path aside = Files.move(dir, dir.resolveSibling("aside"));
        Files.createFile(dir);

        append(0, 2_000);
        assertThatThrownBy(log::mark).isInstanceOf(Unavailable.class);
        Files.delete(dir);
        Files.move(aside, dir);

        assertThat(read(mark)).isEmpty();
        Mark fresh = log.mark();
        append(0, 10);
        assertThat(read(fresh)).contains(changes(0, 10));
    }

    @Test
    void aPageIsBoundedInWorkAndAHotKeyIsInItOnce() {
        log = NodeChangeLog.create(dir, 64 * MAX_BYTES, true);
        log.append(KEYSPACE, Collections.nCopies(ChangeLogReader.MAX_ENTRIES_READ + 7, change(1)));

        ChangePage page = log.read(KEYSPACE, "", Mark.BEGINNING, 100).orElseThrow();

        assertThat(page.changes()).containsExactly(change(1));
        assertThat(page.unread()).isEqualTo(7);
    }

    @Test
    void onlyAnUntouchedDiskKeepsItsId() throws IOException {
        start(History.FOUNDING);
        long first = folder.diskId();
        start(History.UNTOUCHED);
        assertThat(folder.diskId()).isEqualTo(first);

        start(History.ALTERED);
        long second = folder.diskId();
        start(History.UNTOUCHED);
        assertThat(folder.diskId()).isEqualTo(second).isNotEqualTo(first);

        start(History.ALTERED);
        assertThat(folder.diskId()).isNotIn(first, second);
    }

    @Test
    void theFormatIsPinned() {
        ChangeSegment segment = new ChangeSegment(dir, 0xab, 1, 2, 3, 3);
        ByteBuffer entry = ByteBuffer.allocate(ChangeSegment.ENTRY_BYTES);

        segment.encode(3, ChangeSegment.tag(KEYSPACE), change(5), entry);

        assertThat(segment.file())
                .hasFileName("v1-00000000000000ab-0000000000000001-0000000000000002-0000000000000003.changes");
        assertThat(HexFormat.of().formatHex(entry.array()))
                .isEqualTo(
                        "0123456789abcdef0123456789abcdefea40a1350000000400000000000000050000000000000006024d996a95");
    }

    /** As after a kill: nothing is closed. */
    private void start(History history) throws IOException {
        folder = new ChangeLogFolder(dir, MAX_BYTES, history);
        log = folder.log();
    }

    private void append(long from, long to) {
        log.append(KEYSPACE, changes(from, to));
    }

    private Optional<List<LoggedChange>> read(Mark from) {
        List<LoggedChange> changes = new ArrayList<>();
        for (Optional<ChangePage> page = log.read(KEYSPACE, STORAGE, from, 999);
                page.isPresent();
                page = log.read(KEYSPACE, STORAGE, page.get().next(), 999)) {
            changes.addAll(page.get().changes());
            if (page.get().unread() == 0) {
                return Optional.of(changes);
            }
        }
        return Optional.empty();
    }

    private List<Path> segments() throws IOException {
        try (Stream<Path> files = Files.list(dir)) {
            return files.filter(file -> file.toString().endsWith(ChangeSegment.SUFFIX))
                    .sorted()
                    .toList();
        }
    }

    private static void cutShort(Path file, int bytes) throws IOException {
        byte[] whole = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(whole, whole.length - bytes));
    }

    private static List<LoggedChange> changes(long from, long to) {
        return LongStream.range(from, to).mapToObj(NodeChangeLogTest::change).toList();
    }

    private static LoggedChange change(long hash) {
        return LoggedChange.of(STORAGE, 4, new HashRange(hash, hash + 1), Source.REMOTE_WRITE);
    }
}
