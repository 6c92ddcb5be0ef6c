package dev.decant.store.replica;

import dev.decant.protocol.support.Async;
import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.port.Remains;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/** A folder in aside/ that shows these files. */
record DamagedFolder(DiskSnapshot files) implements Remains {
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
