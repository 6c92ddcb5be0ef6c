package dev.decant.node;

import static java.util.Comparator.comparing;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.decant.node.bulk.ChangeRecorder;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.internals.CommitLogInternals;
import dev.decant.node.internals.MessageHooks;
import dev.decant.node.internals.Patches;
import dev.decant.protocol.row.Storage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.commitlog.AbstractCommitLogService;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogSegment;
import org.apache.cassandra.db.commitlog.SharedSyncService;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.NoPayload;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class PatchesTest {
    private static final String WRITE = "jdk.FileWrite";
    private static final String SYNC = "jdk.FileForce";

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        Patches.install();
        StorageEngine.start(dir);
        ChangeRecorder.start(new ChangeLogFolder(dir.resolve("changes"), 1 << 20, ChangeLogFolder.History.ALTERED));
    }

    /** Those of an earlier process were the microseconds of its own life. */
    @Test
    void aMessageIsNumberedByTheClock() {
        long before = MILLISECONDS.toMicros(System.currentTimeMillis());
        List<Long> ids = Stream.generate(
                        () -> Message.out(Verb.ECHO_REQ, NoPayload.noPayload).id())
                .limit(10_000)
                .toList();
        long after = MILLISECONDS.toMicros(System.currentTimeMillis());

        long slack = MILLISECONDS.toMicros(2_000);
        assertThat(Set.copyOf(ids)).hasSameSizeAs(ids);
        assertThat(ids).allMatch(id -> id >= 0 && id <= Integer.MAX_VALUE);
        assertThat((ids.get(0) - before + slack) & Integer.MAX_VALUE).isLessThan(after - before + 2 * slack);
    }

    @Test
    void aNodeThatKnowsNoTokenYetTakesAWrite() throws Exception {
        RowTable table = StorageEngine.createRowTable();
        // The answer goes nowhere. With its real types, JUnit would load them before they are patched.
        BiPredicate<Object, Object> none = (message, to) -> false;
        MessageHooks.filterOutbound(none::test);

        MessageHooks.handle(Message.out(Verb.MUTATION_REQ, writeTo(table)));

        assertThat(table.store().getCurrentMemtable().isClean()).isFalse();
    }

    /** Two requests for a sync that one has served leave such a wake-up behind. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSectionOfTheCommitLogIsSyncedBeforeTheNextBegins() {
        RowTable table = StorageEngine.createRowTable();
        CommitLog.instance.add(writeTo(table));

        SharedSyncService.withOneSync(() -> {
            int end = CommitLog.instance.add(writeTo(table)).position;
            Object segment = Iterables.getLast(CommitLogInternals.activeSegments(CommitLog.instance));
            Object service = field(CommitLog.class, "executor", CommitLog.instance);
            ((Semaphore) field(AbstractCommitLogService.class, "haveWork", service)).release(1);
            while ((int) field(CommitLogSegment.class, "lastMarkerOffset", segment) < end) {
                Thread.onSpinWait();
            }
            assertThat((int) field(CommitLogSegment.class, "lastSyncedOffset", segment))
                    .isGreaterThanOrEqualTo(end);
        });
    }

    /** A segment holds its lock throughout a sync. */
    private static Object field(Class<?> type, String name, Object owner) {
        try {
            synchronized (owner) {
                return FBUtilities.getProtectedField(type, name).get(owner);
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Mutation writeTo(RowTable table) {
        return new Mutation(PartitionUpdate.singleRowUpdate(
                table.store().metadata(),
                table.partition(new Storage("0".repeat(32), "hot", 1), 0),
                table.row(0, ByteBufferUtil.bytes("key"), 1, ByteBuffer.allocate(1))));
    }

    /** The JVM's flight recorder sees every write and sync. */
    @Test
    void aFlushAndACompactionSyncEveryFileAfterItsLastWrite(@TempDir Path dir) throws IOException {
        ColumnFamilyStore table = StorageEngine.createRowTable().store();
        Path events = dir.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            List.of(WRITE, SYNC).forEach(event -> recording.enable(event).withoutThreshold());
            recording.start();
            for (int key = 0; key < 2; key++) {
                QueryProcessor.executeInternal("INSERT INTO " + table.getKeyspaceName()
                        + ".rows (storage, shard, hash, key, cell) VALUES (0x01, 0, 0, '" + key + "', 0x01)");
                table.forceBlockingFlush(ColumnFamilyStore.FlushReason.UNIT_TESTS);
            }
            table.forceMajorCompaction();
            recording.dump(events);
        }

        Map<String, String> lastEvents = new HashMap<>();
        RecordingFile.readAllEvents(events).stream()
                .filter(event -> String.valueOf(event.getString("path")).contains(table.getKeyspaceName()))
                .sorted(comparing(RecordedEvent::getStartTime))
                .forEach(event -> lastEvents.put(
                        event.getString("path"), event.getEventType().getName()));

        assertThat(List.of("_txn_flush_", "_txn_compaction_", "TOC.txt", "Data.db"))
                .allMatch(kind -> lastEvents.keySet().stream().anyMatch(file -> file.contains(kind)));
        assertThat(lastEvents.entrySet())
                .filteredOn(last -> last.getValue().equals(WRITE))
                .isEmpty();
    }
}
