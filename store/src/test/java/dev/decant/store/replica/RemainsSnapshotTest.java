package dev.decant.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.store.format.LogVector;
import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.StoreLimits;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RemainsSnapshotTest {
    private final TestGroup group = new TestGroup(1, 1, 1, new StoreLimits() {});
    private final MemoryDisk disk = group.node(0).disk;

    @Test
    void aHoleAnywhereBeyondAVectorHidesWhatWasLogged() {
        LogVector first = write("a");
        LogVector second = write("b");
        LogVector third = write("c");
        assertThat(showsAllBeyond(LogVector.EMPTY)).isTrue();

        loseEntryAt(second);
        assertThat(showsAllBeyond(first)).isFalse();
        assertThat(showsAllBeyond(second)).isTrue();

        loseEntryAt(third);
        assertThat(showsAllBeyond(second)).isFalse();
        assertThat(showsAllBeyond(third)).isTrue();
    }

    private LogVector write(String key) {
        group.loop.await(group.write("site0", List.of(group.row(key, 1))));
        return group.node(0).run().vector();
    }

    private void loseEntryAt(LogVector end) {
        end.logs().forEach(log -> disk.column(Column.LOG).remove(Layout.chunkKey(log, end.at(log))));
    }

    private boolean showsAllBeyond(LogVector since) {
        return !new RemainsSnapshot(TestGroup.ID, new DamagedFolder(disk.snapshot()), Optional.empty())
                .mayHideMoreThan(since, List.of());
    }
}
