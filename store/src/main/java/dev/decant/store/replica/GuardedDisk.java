package dev.decant.store.replica;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.port.FileImages;
import dev.decant.store.port.Image;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A disk whose first failure ends the run, whoever meets it. Its callers see only {@link Unavailable}. */
final class GuardedDisk {
    private final Disk disk;
    private final ProtocolLoop loop;
    private final Consumer<DiskFailure> onFailure;
    private boolean open = true;
    private Runnable onClose = () -> {};

    /** Only once somebody has asked, so that the writes of tables do not pay for them. */
    private @Nullable RowVersions versions;

    GuardedDisk(Disk disk, ProtocolLoop loop, Consumer<DiskFailure> onFailure) {
        this.disk = disk;
        this.loop = loop;
        this.onFailure = onFailure;
    }

    static Unavailable closed() {
        return new Unavailable("the replica has closed its disk");
    }

    boolean isOpen() {
        return open;
    }

    Optional<ArchiveDisk> archive() {
        return disk instanceof ArchiveDisk archive ? Optional.of(archive) : Optional.empty();
    }

    /** @param isLocal see {@link Disk#local} */
    CompletableFuture<List<Optional<byte[]>>> rows(List<byte[]> keys, boolean isLocal) {
        return guard(() -> (isLocal ? disk.local() : disk).get(Disk.Column.ROWS, keys), false);
    }

    CompletableFuture<Void> write(DiskBatch batch) {
        return guard(() -> disk.write(batch), true).thenRun(() -> {
            if (versions != null) {
                versions.change(batch);
            }
        });
    }

    /** They grow before the writer hears that its write is done, so before any snapshot or acknowledgement tells of that. */
    RowVersions versions() {
        requireOpen();
        versions = versions == null ? new RowVersions() : versions;
        return versions;
    }

    CompletableFuture<Void> ingest(List<Disk.StagedFile> files) {
        return guard(() -> disk.ingest(files), true)
                .thenRun(() -> Optional.ofNullable(versions).ifPresent(RowVersions::changeAll));
    }

    List<byte[]> writtenLatelyAmong(List<byte[]> keys) {
        return blocking(() -> disk.writtenLatelyAmong(keys));
    }

    Disk.StagedFile stage(List<Disk.Entry> entries) {
        return blocking(() -> disk.stage(entries));
    }

    FileImages images() {
        FileImages images = disk.images();
        return new FileImages() {
            @Override
            public FileImages.Builder builder(boolean cold) {
                return blocking(() -> images.builder(cold));
            }

            @Override
            public Disk.StagedFile stage(Image image, byte[] from, byte[] to) {
                return blocking(() -> images.stage(image, from, to));
            }

            @Override
            public List<Disk.Entry> entriesOf(Image image) {
                return images.entriesOf(image);
            }
        };
    }

    void reclaim(Layout.Span span) {
        whileOpen(() -> disk.reclaim(Disk.Column.ROWS, span.from(), span.to()));
    }

    CompletableFuture<Void> erase(List<Disk.Range> ranges) {
        return guard(() -> disk.erase(ranges), false);
    }

    long usedBytes() {
        return disk.usedBytes();
    }

    void setShortHanded(boolean isShortHanded) {
        disk.setShortHanded(isShortHanded);
    }

    long sizeOf(Layout.Span span) {
        return blocking(() -> disk.sizeOf(Disk.Column.ROWS, span.from(), span.to()));
    }

    void vouch(byte[] note) {
        whileOpen(() -> disk.vouch(note));
    }

    Optional<byte[]> proof() {
        return blocking(disk::proof);
    }

    boolean isRefuted() {
        return blocking(disk::isRefuted);
    }

    DiskSnapshot snapshot() {
        requireOpen();
        return guarded(blocking(disk::snapshot));
    }

    private DiskSnapshot guarded(DiskSnapshot snapshot) {
        return new DiskSnapshot() {
            @Override
            public DiskSnapshot local() {
                return guarded(snapshot.local());
            }

            @Override
            public DiskSnapshot expecting(Supplier<List<byte[]>> rowKeys) {
                return guarded(snapshot.expecting(rowKeys));
            }

            @Override
            public Optional<byte[]> get(Disk.Column column, byte[] key) {
                return blocking(() -> snapshot.get(column, key));
            }

            @Override
            public Optional<ByteBuffer> getInPlace(Disk.Column column, byte[] key) {
                return blocking(() -> snapshot.getInPlace(column, key));
            }

            @Override
            public void scanDown(Disk.Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
                if (Arrays.compareUnsigned(from, to) < 0) {
                    run(() -> snapshot.scanDown(column, from, to, visitor));
                }
            }

            @Override
            public void scan(Disk.Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
                if (Arrays.compareUnsigned(from, to) < 0) {
                    run(() -> snapshot.scan(column, from, to, visitor));
                }
            }

            @Override
            public void scanInPlace(
                    Disk.Column column, byte[] from, byte[] to, BiPredicate<ByteBuffer, ByteBuffer> visitor) {
                if (Arrays.compareUnsigned(from, to) < 0) {
                    run(() -> snapshot.scanInPlace(column, from, to, visitor));
                }
            }

            @Override
            public void close() {
                snapshot.close();
            }
        };
    }

    /** The listener is told as the closing begins, which may never end. */
    void onClose(Runnable listener) {
        onClose = listener;
    }

    CompletableFuture<Void> close() {
        open = false;
        loop.execute(onClose);
        return Async.bestEffort(Async.call(disk::close));
    }

    /** For what no intact disk can hold. Any thread may call it. */
    Unavailable damaged(String what) {
        return report(new DiskFailure(DiskFailure.Kind.DAMAGED, what, null));
    }

    void giveUp(Throwable cause) {
        onFailure.accept(new DiskFailure(DiskFailure.Kind.PASSING, cause.toString(), cause));
    }

    void requireOpen() {
        if (!open) {
            throw closed();
        }
    }

    private void whileOpen(Runnable call) {
        requireOpen();
        run(call);
    }

    private void run(Runnable call) {
        try {
            call.run();
        } catch (DiskFailure failure) {
            throw report(failure);
        }
    }

    private <T> T blocking(Supplier<T> call) {
        try {
            return call.get();
        } catch (DiskFailure failure) {
            throw report(failure);
        }
    }

    private Unavailable report(DiskFailure failure) {
        loop.execute(() -> onFailure.accept(failure));
        return refusal(failure);
    }

    private static Unavailable refusal(Throwable cause) {
        return new Unavailable("its disk has failed: " + cause.getMessage(), cause);
    }

    private <T> CompletableFuture<T> guard(Supplier<CompletableFuture<T>> call, boolean isWrite) {
        if (!open) {
            return CompletableFuture.failedFuture(closed());
        }
        return Async.call(call).handle((result, failure) -> {
            if (failure == null) {
                requireOpen();
                return result;
            }
            Throwable cause = Async.cause(failure);
            if (cause instanceof DiskFailure known) {
                onFailure.accept(known);
            } else if (isWrite) {
                // The disk may have the write, so what is in memory can no longer be trusted to match it.
                giveUp(cause);
            } else if (cause instanceof Unavailable ofBucket && disk instanceof ArchiveDisk) {
                throw ofBucket;
            }
            throw refusal(cause);
        });
    }
}
