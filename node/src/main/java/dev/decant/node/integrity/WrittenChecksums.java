package dev.decant.node.integrity;

import static dev.decant.node.integrity.ComponentChecksums.PAGE_BYTES;

import com.google.common.primitives.Ints;
import dev.decant.node.internals.FileHooks;
import dev.decant.node.internals.FileHooks.WriteObserver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * Takes a new SSTable's {@link ComponentChecksums} from the bytes on their way to the disk, and compares its files with
 * them before the first read. Checksums that were taken from the files would vouch for whatever had changed by then.
 */
public final class WrittenChecksums {
    /** Also so that checksums whose file is lost are not taken anew, from components that may have changed since. */
    static final Map<Descriptor, ComponentChecksums> KNOWN = Collections.synchronizedMap(new WeakHashMap<>());

    private static final Map<Path, Pages> UNFINISHED = new ConcurrentHashMap<>();

    private WrittenChecksums() {}

    /**
     * Before Cassandra writes any SSTable.
     *
     * @param giveUp must not return. The flush or compaction has not committed, so its rows are still where they were
     */
    public static void start(Consumer<String> giveUp) {
        FileHooks.observeWrites(WrittenChecksums::observerOf);
        FileHooks.observeReads(ChunkChecksums::checkRead);
        FileHooks.beforeShowingSSTable(reader -> {
            try {
                protect(reader);
            } catch (IOException fault) {
                giveUp.accept(SSTableFiles.of(reader.descriptor) + " is not as it was written: " + fault);
            }
        });
    }

    private static Optional<WriteObserver> observerOf(Path file) {
        if (SSTableFiles.of(file).isEmpty() || file.toString().endsWith(SSTableFiles.DATA)) {
            return Optional.empty();
        }
        Pages pages = new Pages();
        UNFINISHED.put(file.toAbsolutePath(), pages);
        return Optional.of(pages);
    }

    /** Fails as {@link #verify} does, or if the data lacks its digest. From then on each read is checked. */
    public static void protect(SSTableReader reader) throws IOException {
        ComponentChecksums checksums = verified(reader.descriptor);
        checksums.add(ChunkChecksums.take(reader));
        KNOWN.put(reader.descriptor, checksums);
        checksums.guard(reader);
    }

    /** Fails if a component that Cassandra has just written here has changed. Any other is taken as it is now. */
    public static void verify(Descriptor finished) throws IOException {
        verified(finished);
    }

    private static ComponentChecksums verified(Descriptor finished) throws IOException {
        SSTableFiles sstable = SSTableFiles.of(finished);
        ComponentChecksums found = ComponentChecksums.compute(sstable);
        for (Path file : List.copyOf(UNFINISHED.keySet())) {
            if (SSTableFiles.of(file).equals(Optional.of(sstable))) {
                Pages written = UNFINISHED.remove(file);
                if (written != null && written.differFrom(found.of(sstable.componentIn(file)))) {
                    throw new IOException(file.getFileName() + " has changed");
                }
            } else if (Files.notExists(file)) {
                // Its writer was aborted.
                UNFINISHED.remove(file);
            }
        }
        return found;
    }

    private static final class Pages implements WriteObserver {
        private final List<Integer> checksums = new ArrayList<>();
        private final CRC32 last = new CRC32();
        private long length;

        /** Only a scrub goes back in a file, and no node runs one. */
        private boolean isSequential = true;

        @Override
        public synchronized void beforeWriting(long position, ByteBuffer bytes) {
            isSequential &= position == length;
            while (bytes.hasRemaining()) {
                int inPage = (int) (length % PAGE_BYTES);
                if (inPage == 0) {
                    last.reset();
                    checksums.add(0);
                }
                int size = Math.min(bytes.remaining(), PAGE_BYTES - inPage);
                last.update(ByteBufferUtil.readBytes(bytes, size));
                checksums.set(checksums.size() - 1, (int) last.getValue());
                length += size;
            }
        }

        synchronized boolean differFrom(int @Nullable [] found) {
            return isSequential && !Arrays.equals(found, Ints.toArray(checksums));
        }
    }
}
