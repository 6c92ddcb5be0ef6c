package dev.decant.node.internals;

import com.google.common.collect.MapMaker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.lifecycle.LifecycleTransaction;
import org.apache.cassandra.io.sstable.SSTable;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.sstable.format.bti.BtiTableReader;
import org.apache.cassandra.io.util.File;

/** Sees what Cassandra does with its files and gives no notice of. {@link Patches} redirects those calls here. */
public final class FileHooks {
    /** It may use up the bytes. */
    public interface WriteObserver {
        void beforeWriting(long position, ByteBuffer bytes);
    }

    /** The bytes begin at index 0. It fails the read by throwing. */
    public interface ReadObserver {
        void afterReading(Path file, long position, ByteBuffer bytes);
    }

    private static final Map<FileChannel, Path> READ_ONLY =
            new MapMaker().weakKeys().makeMap();
    private static final Map<WritableByteChannel, WriteObserver> OBSERVED =
            new MapMaker().weakKeys().makeMap();

    private static volatile Function<Path, Optional<WriteObserver>> observerOf = file -> Optional.empty();
    private static volatile Consumer<SSTableReader> ofNewSSTables = reader -> {};
    private static volatile Consumer<LifecycleTransaction> ofCommits = transaction -> {};
    private static volatile Runnable ofReads = () -> {};
    private static volatile ReadObserver readObserver = (file, position, bytes) -> {};

    private FileHooks() {}

    /** The function is asked about each file that has just been opened for writing. */
    public static void observeWrites(Function<Path, Optional<WriteObserver>> function) {
        observerOf = function;
    }

    /** The observer sees all that is read of an SSTable's data, also what is streamed to another node. */
    public static void observeReads(ReadObserver observer) {
        readObserver = observer;
    }

    /** The action gets each SSTable that was written here, before any read can. So none is read while it is written. */
    public static void beforeShowingSSTable(Consumer<SSTableReader> action) {
        DatabaseDescriptor.setSSTablePreemptiveOpenIntervalInMiB(-1);
        ofNewSSTables = action;
    }

    /** The action runs once a transaction's outputs are synced, and before its log says what to delete. */
    public static void beforeCommitting(Consumer<LifecycleTransaction> action) {
        ofCommits = action;
    }

    /** The action runs before each read of an SSTable's data, and again after it, on the thread that reads. */
    public static void aroundReads(Runnable action) {
        ofReads = action;
    }

    static void beforeWriting(WritableByteChannel channel, ByteBuffer bytes) throws IOException {
        WriteObserver observer = OBSERVED.get(channel);
        if (observer != null) {
            observer.beforeWriting(((FileChannel) channel).position(), bytes.duplicate());
        }
    }

    private static FileChannel observed(Path file, FileChannel channel) {
        observerOf.apply(file).ifPresent(observer -> OBSERVED.put(channel, observer));
        return channel;
    }

    // Only Cassandra calls the rest.

    public static FileChannel open(Path file, OpenOption... options) throws IOException {
        FileChannel channel = FileChannel.open(file, options);
        if (List.of(options).contains(StandardOpenOption.WRITE)) {
            return observed(file, channel);
        }
        READ_ONLY.put(channel, file.toAbsolutePath());
        return channel;
    }

    public static FileChannel newWriteChannel(File file, File.WriteMode mode) throws IOException {
        return observed(file.toPath(), file.newWriteChannel(mode));
    }

    public static SSTableReader build(
            BtiTableReader.Builder builder, SSTable.Owner owner, boolean validate, boolean online) {
        SSTableReader reader = builder.build(owner, validate, online);
        ofNewSSTables.accept(reader);
        return reader;
    }

    public static void checkpoint(LifecycleTransaction transaction) {
        transaction.checkpoint();
        ofCommits.accept(transaction);
    }

    public static int read(FileChannel file, ByteBuffer into, long position) throws IOException {
        Runnable around = ofReads;
        around.run();
        try {
            int size = file.read(into, position);
            Path path = READ_ONLY.get(file);
            if (size > 0 && path != null) {
                readObserver.afterReading(path, position, into.slice(into.position() - size, size));
            }
            return size;
        } finally {
            around.run();
        }
    }
}
