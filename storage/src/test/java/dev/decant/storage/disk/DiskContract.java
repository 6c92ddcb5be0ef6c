package dev.decant.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.store.format.Group;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.port.Disk;
import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.port.Disks;
import dev.decant.store.port.Image;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@link Disk} and {@link Disks} promise. The real ones and the simulator's must both pass. */
abstract class DiskContract {
    static final long CLUSTER = 7;
    static final ReplicaId REPLICA = new ReplicaId(Group.FIRST_DRAWN, "a", 0, 0);

    abstract Disks disks();

    /** Lets the loop run until it is done. */
    abstract <T> T await(CompletableFuture<T> future);

    /** Ends the process and starts another, after a reboot or without one. */
    abstract void restart(boolean rebooted);

    abstract <T> T offLoop(Supplier<T> work);

    private Map<String, String> rows(Disk disk) {
        return offLoop(() -> Rows.in(disk));
    }

    private Map<String, String> rows(DiskSnapshot snapshot) {
        return offLoop(() -> Rows.in(snapshot));
    }

    private Disk.StagedFile stage(Disk disk, List<Disk.Entry> entries) {
        return offLoop(() -> disk.stage(entries));
    }

    private Disk open() {
        return await(disks().open(CLUSTER, REPLICA, false, failure -> {}));
    }

    @Test
    void changesTakeEffectInOrderAndEachInItsOwnColumn() {
        Disk disk = open();
        disk.write(Rows.put("a", "1").put(Column.ROWS, Rows.bytes("b"), Rows.bytes("1")));
        disk.write(Rows.put("c", "1").put(Column.LOG, Rows.bytes("a"), Rows.bytes("log")));
        await(disk.write(Rows.put("d", "")
                .deleteRange(Column.ROWS, Rows.bytes("a"), Rows.bytes("c"))
                .put(Column.ROWS, Rows.bytes("b"), Rows.bytes("2"))
                .delete(Column.STATE, Rows.bytes("c"))));

        assertThat(rows(disk)).isEqualTo(Map.of("b", "2", "c", "1", "d", ""));
        assertThat(await(disk.get(Column.ROWS, List.of(Rows.bytes("d"), Rows.bytes("a"), Rows.bytes("b")))))
                .map(it -> it.map(Rows::text).orElse("none"))
                .containsExactly("", "none", "2");
        assertThat(await(disk.get(Column.LOG, List.of(Rows.bytes("a")))).get(0)).isPresent();
    }

    @Test
    void aScanGoesByUnsignedBytesAndStopsWhenTold() {
        Disk disk = open();
        DiskBatch batch = new DiskBatch();
        IntStream.of(0xf0, 0x80, 0x7f, 1, 0).forEach(it -> batch.put(Column.ROWS, new byte[] {(byte) it}, new byte[1]));
        await(disk.write(batch));

        List<Integer> seen = new ArrayList<>();
        try (DiskSnapshot snapshot = disk.snapshot()) {
            offLoop(() -> {
                snapshot.scan(
                        Column.ROWS, new byte[] {1}, new byte[] {(byte) 0xf0}, (key, value) -> seen.add(key[0] & 0xff));
                snapshot.scan(Column.ROWS, Rows.FIRST, Rows.LAST, (key, value) -> !seen.add(key[0] & 0xff));
                return seen;
            });
        }
        assertThat(seen).containsExactly(1, 0x7f, 0x80, 0);
    }

    @Test
    void aSnapshotKeepsItsMomentUntilTheDiskIsClosed() {
        Disk disk = open();
        await(disk.write(Rows.put("a", "1")));
        DiskSnapshot snapshot = disk.snapshot();
        await(disk.write(Rows.put("a", "2")));
        await(disk.ingest(List.of(stage(disk, Rows.entries("b", 400)))));
        assertThat(rows(snapshot)).isEqualTo(Map.of("a", "1"));

        await(disk.close());
        assertThatThrownBy(() -> rows(snapshot)).isInstanceOf(DiskFailure.class);
        snapshot.close();
        snapshot.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 400})
    void anIngestTakesItsTurnAmongTheWrites(int rows) {
        Disk disk = open();
        List<Disk.Entry> entries = Rows.entries("a", rows);
        Disk.StagedFile file = stage(disk, entries);
        stage(disk, Rows.entries("never", rows)).discard();
        disk.write(Rows.put("a000000", "before"));
        disk.ingest(List.of(file));
        await(disk.write(Rows.put("a000001", "after")));
        restart(false);

        Map<String, String> expected = Rows.of(entries);
        expected.put("a000001", "after");
        assertThat(rows(open())).isEqualTo(expected);
    }

    @Test
    void theLastNoteOutlivesProcessesButNoReboot() {
        Disk disk = open();
        assertThat(disk.proof()).isEmpty();
        disk.vouch(Rows.bytes("the first"));
        disk.vouch(Rows.bytes("last"));
        await(disk.write(Rows.put("a", "1")));
        await(disk.ingest(List.of(stage(disk, Rows.entries("b", 400)))));
        for (int i = 0; i < 2; i++) {
            restart(false);
            assertThat(open().proof().map(Rows::text)).contains("last");
        }

        restart(true);
        Disk rebooted = open();
        assertThat(rebooted.proof()).isEmpty();
        assertThat(rebooted.isRefuted()).isFalse();
        assertThat(rows(rebooted)).hasSize(401);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFolderThatIsSetAsideOrDeletedOpensEmptyAndUnproven(boolean isKept) {
        for (int i = 0; i < 3; i++) {
            Disk disk = open();
            assertThat(rows(disk)).isEmpty();
            assertThat(disk.proof()).isEmpty();
            disk.vouch(Rows.bytes("votes"));
            await(disk.write(Rows.put("a", "1")));
            await(disk.close());
            await(isKept ? disks().setAside(REPLICA) : disks().delete(REPLICA));
        }
    }

    @Test
    void theNodesLastNoteOutlivesAReboot() {
        assertThat(disks().note()).isEmpty();
        disks().keepNote(Rows.bytes("the first"));
        await(disks().keepNote(Rows.bytes("last")));
        restart(true);
        assertThat(disks().note().map(Rows::text)).contains("last");
    }

    @Test
    void anImageIsIngestedOrTakenApartButNotOutsideItsBounds() {
        Disk disk = open();
        List<Disk.Entry> entries = Rows.entries("b", 300);
        List<byte[]> parts = offLoop(() -> Rows.image(disk, entries, 10_000));
        assertThat(parts).hasSizeGreaterThan(1).allMatch(it -> it.length <= 10_000);
        Image image = Image.of(parts);
        assertThat(Rows.of(offLoop(() -> disk.images().entriesOf(image)))).isEqualTo(Rows.of(entries));
        assertThatThrownBy(() ->
                        offLoop(() -> disk.images().stage(image, entries.get(1).key(), Rows.LAST)))
                .hasMessageContaining("other keys");
        assertThatThrownBy(() -> offLoop(() ->
                        disk.images().stage(image, Rows.FIRST, entries.get(299).key())))
                .hasMessageContaining("other keys");

        await(disk.ingest(List.of(
                offLoop(() -> disk.images().stage(image, entries.get(0).key(), Rows.LAST)))));
        assertThat(rows(disk)).isEqualTo(Rows.of(entries));
    }

    @Test
    void aLookUpInPlaceGivesValuesOfAnySize() {
        Disk disk = open();
        List<String> values = List.of("", "1", "2".repeat((256 << 10) - 1), "3".repeat(256 << 10), "4".repeat(900_000));
        values.forEach(it -> await(disk.write(Rows.put("key" + it.length(), it))));
        try (DiskSnapshot snapshot = disk.snapshot()) {
            for (String value : values) {
                assertThat(offLoop(() -> snapshot.getInPlace(Disk.Column.ROWS, Rows.bytes("key" + value.length()))
                                .map(it -> it.equals(ByteBuffer.wrap(Rows.bytes(value))))))
                        .contains(true);
            }
            assertThat(offLoop(() -> snapshot.getInPlace(Disk.Column.ROWS, Rows.bytes("none"))))
                    .isEmpty();
        }
    }

    @Test
    void aScanInPlaceShowsEntriesOfAnySizeAndChangesNone() {
        Disk disk = open();
        Map<String, String> all = Map.of("a", "1", "b".repeat(9000), "", "c", "2".repeat(90_000), "d", "33");
        all.forEach((key, value) -> await(disk.write(Rows.put(key, value))));
        List<Disk.Entry> seen = new ArrayList<>();
        try (DiskSnapshot snapshot = disk.snapshot()) {
            offLoop(() -> {
                snapshot.scanInPlace(Column.ROWS, Rows.FIRST, Rows.LAST, (key, value) -> {
                    seen.add(Disk.Entry.copyOf(key, value));
                    key.put(0, (byte) 'z');
                    return true;
                });
                return seen;
            });
        }
        assertThat(Rows.of(seen)).isEqualTo(all).isEqualTo(rows(disk));
    }

    /** As those of deadlines do. */
    @Test
    void filesThatOverlapAreIngestedTogether() {
        Disk disk = open();
        List<Disk.Entry> all = Rows.entries("a", 4);
        await(disk.ingest(
                List.of(stage(disk, List.of(all.get(1), all.get(3))), stage(disk, List.of(all.get(0), all.get(2))))));
        assertThat(rows(disk)).isEqualTo(Rows.of(all));
    }
}
