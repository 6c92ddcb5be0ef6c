package dev.decant.storage.disk;

import dev.decant.budget.Slices;
import dev.decant.os.MemoryFile;
import dev.decant.protocol.port.StageClock;
import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.Disk;
import dev.decant.store.port.FileImages;
import dev.decant.store.port.Image;
import dev.decant.wire.WireFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.EnvOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.SstFileWriter;

/** Images are RocksDB's own sorted files. They are built, and taken apart, in memory. */
record RocksImages(Database database, Staging staging) implements FileImages {
    private static final String SEQUENCE_PROPERTY = "external_sst_file.global_seqno";
    private static final int TAIL_BYTES = 4096;

    private interface Step<T> {
        T take() throws RocksDBException, IOException;
    }

    private interface Reading<T> {
        T of(SstFileReaderIterator entries) throws RocksDBException;
    }

    @Override
    public FileImages.Builder builder(boolean cold) {
        return database.use(rocks -> refusing(() -> new Building(database.rowOptions(cold))));
    }

    /** One that was damaged in its builder's memory would else damage all three replicas at once. */
    @Override
    public Disk.StagedFile stage(Image image, byte[] from, byte[] to) {
        return staging.stage(image, file -> {
            if (!refusing(() -> hasNoSequenceNumber(file))) {
                throw new Unavailable("a file of a copy is damaged");
            }
            refusing(() -> read(file, true, entries -> {
                if (!isWithin(entries, from, to)) {
                    throw new Unavailable("a file has other keys than it should");
                }
                return true;
            }));
        });
    }

    /** The eight bytes of that property, near the file's end, are the only ones that no checksum covers. */
    private static boolean hasNoSequenceNumber(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            in.skipNBytes(Math.max(0, Files.size(file) - TAIL_BYTES));
            String tail = new String(in.readAllBytes(), StandardCharsets.ISO_8859_1);
            return tail.lastIndexOf(SEQUENCE_PROPERTY) == tail.lastIndexOf(SEQUENCE_PROPERTY + "\0".repeat(Long.BYTES));
        }
    }

    private static void showAll(SstFileReaderIterator entries, BiConsumer<ByteBuffer, ByteBuffer> reader)
            throws RocksDBException {
        EntryBuffers buffers = EntryBuffers.forAFile();
        for (entries.seekToFirst(); entries.isValid(); entries.next()) {
            Slices.pause();
            reader.accept(
                    buffers.fitsKey(entries.key(buffers.key().clear()))
                            ? buffers.key()
                            : ByteBuffer.wrap(entries.key()),
                    buffers.fitsValue(entries.value(buffers.value().clear()))
                            ? buffers.value()
                            : ByteBuffer.wrap(entries.value()));
        }
        entries.status();
    }

    private static boolean isWithin(SstFileReaderIterator entries, byte[] from, byte[] to) {
        entries.seekToFirst();
        boolean beginsWithin = entries.isValid() && Arrays.compareUnsigned(entries.key(), from) >= 0;
        entries.seekToLast();
        return beginsWithin && entries.isValid() && Arrays.compareUnsigned(entries.key(), to) < 0;
    }

    @Override
    public List<Disk.Entry> entriesOf(Image image) {
        return refusing(() -> {
            try (MemoryFile file = new MemoryFile();
                    FileChannel out = FileChannel.open(file.path(), StandardOpenOption.WRITE)) {
                ImageParts.forEach(
                        image, new StageClock(DiskActivity.UNHEARD::begin), part -> refusing(() -> out.write(part)));
                return read(file.path(), true, RocksImages::all);
            }
        });
    }

    static List<Disk.Entry> entriesOf(Path file) throws RocksDBException {
        return read(file, true, RocksImages::all);
    }

    private static List<Disk.Entry> all(SstFileReaderIterator in) throws RocksDBException {
        List<Disk.Entry> entries = new ArrayList<>();
        for (in.seekToFirst(); in.isValid(); in.next()) {
            entries.add(new Disk.Entry(in.key(), in.value()));
        }
        in.status();
        return entries;
    }

    /** RocksDB checks a filter only as it caches it. The shared cache would not do, as it may have those of another copy. */
    private static <T> T read(Path file, boolean checksAll, Reading<T> reading) throws RocksDBException {
        try (Options options = new Options();
                BloomFilter filter = new BloomFilter();
                LRUCache own = new LRUCache(1 << 20, 0);
                SstFileReader reader = new SstFileReader(options.setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(own)
                        .setCacheIndexAndFilterBlocks(true)
                        .setFilterPolicy(filter)));
                ReadOptions plain = new ReadOptions()) {
            plain.setFillCache(false).setReadaheadSize(KeyRange.READAHEAD_BYTES);
            reader.open(file.toString());
            if (checksAll) {
                reader.verifyChecksum();
            }
            try (SstFileReaderIterator entries = reader.newIterator(plain)) {
                return reading.of(entries);
            }
        }
    }

    private static <T> T refusing(Step<T> step) {
        try {
            return step.take();
        } catch (RocksDBException | IOException e) {
            throw refusal(e);
        }
    }

    private static Unavailable refusal(Exception cause) {
        return new Unavailable("a file of a copy cannot be used: " + cause.getMessage(), cause);
    }

    /** A file in memory lasts while its channel is open. */
    private record Built(FileChannel channel, long bytes) implements WireFiles.InFile {
        @Override
        public void read(long at, ByteBuffer into) {
            for (long next = at; into.hasRemaining(); ) {
                long from = next;
                int read = refusing(() -> channel.read(into, from));
                if (read < 0) {
                    throw new Unavailable("a file of a copy is shorter than it should be");
                }
                next += read;
            }
        }

        @Override
        public void close() {
            refusing(() -> {
                channel.close();
                return true;
            });
        }
    }

    private static final class Building implements FileImages.Builder {
        private final MemoryFile file;
        private final EnvOptions plain;
        private final SstFileWriter out;

        Building(Options options) throws IOException, RocksDBException {
            file = new MemoryFile();
            plain = new EnvOptions();
            out = new SstFileWriter(plain, options);
            try {
                out.open(file.path().toString());
            } catch (RocksDBException e) {
                close();
                throw e;
            }
        }

        @Override
        public void add(ByteBuffer key, ByteBuffer value) {
            try {
                if (key.isDirect() && value.isDirect()) {
                    out.put(key, value);
                } else {
                    Disk.Entry entry = Disk.Entry.copyOf(key, value);
                    out.put(entry.key(), entry.value());
                }
            } catch (RocksDBException e) {
                throw refusal(e);
            }
        }

        @Override
        public Image finish(BiConsumer<ByteBuffer, ByteBuffer> reader) {
            return refusing(() -> {
                out.finish();
                // Reading checks the blocks of rows, and each receiver checks all.
                read(file.path(), false, entries -> {
                    showAll(entries, reader);
                    return true;
                });
                long bytes = Files.size(file.path());
                return new Built(FileChannel.open(file.path()), bytes);
            });
        }

        @Override
        public void close() {
            out.close();
            plain.close();
            file.close();
        }
    }
}
