package dev.decant.store.replica;

import static dev.decant.store.replica.TestGroup.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.support.Async;
import dev.decant.store.format.LogVector;
import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.port.Remains;
import dev.decant.store.port.StoreLimits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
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

        disk.column(Column.STATE).remove(Layout.recordKey(SHARD));
        assertThat(showsAllBeyond(third)).isFalse();
    }

    private LogVector write(String key) {
        group.loop.await(group.write("site0", List.of(group.row(key, 1))));
        return group.node(0).run().vector();
    }

    private void loseEntryAt(LogVector end) {
        end.logs().forEach(log -> disk.column(Column.LOG).remove(Layout.chunkKey(log, end.at(log))));
    }

    private boolean showsAllBeyond(LogVector since) {
        return new RemainsSnapshot(TestGroup.ID, new Damaged(disk.snapshot()))
                .originBeyond(SHARD, since)
                .isPresent();
    }

    private record Damaged(DiskSnapshot files) implements Remains {
        @Override
        public void scan(Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
            files.scan(column, from, to, visitor);
        }

        @Override
        public LeftOut leftOut() {
            return LeftOut.DAMAGE;
        }

        @Override
        public boolean isSpare() {
            return false;
        }

        @Override
        public CompletableFuture<Void> markNeeded() {
            return Async.done();
        }

        @Override
        public boolean isGone() {
            return false;
        }

        @Override
        public boolean crowdsDisk() {
            return false;
        }

        @Override
        public CompletableFuture<Void> delete() {
            return Async.done();
        }
    }
}
