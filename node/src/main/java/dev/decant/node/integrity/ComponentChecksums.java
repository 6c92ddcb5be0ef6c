package dev.decant.node.integrity;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.jspecify.annotations.Nullable;

/**
 * A checksum for each page of each component of an SSTable but its data, which has {@link ChunkChecksums}. Cassandra
 * would believe a damaged Bloom filter or index that says a row is not there.
 *
 * <p>They are kept under {@code checksums/}, since Cassandra counts the files in a table's own folder. They are not
 * synced: if they are missing or damaged themselves, the SSTable is rewritten from its data.
 */
final class ComponentChecksums {
    static final String FOLDER = "checksums";
    /** No node of an index crosses the end of a page of this size. */
    static final int PAGE_BYTES = 4096;

    private static final int WITHOUT_CHUNKS = 1;
    private static final int WITH_CHUNKS = 2;
    private static final int PAGES_A_READ = 16;

    private final SortedMap<String, int[]> pages = new TreeMap<>();
    private @Nullable ChunkChecksums chunks;

    private ComponentChecksums() {}

    static ComponentChecksums compute(SSTableFiles sstable) throws IOException {
        ComponentChecksums checksums = new ComponentChecksums();
        for (String component : sstable.contents()) {
            if (!component.equals(SSTableFiles.DATA)) {
                checksums.pages.put(component, pagesOf(sstable.file(component), bytes -> {}));
            }
        }
        return checksums;
    }

    /** Only once the other components are known to be right. */
    void add(ChunkChecksums ofData) {
        chunks = ofData;
    }

    /** Empty if an earlier release took these checksums. */
    Optional<ChunkChecksums> chunks() {
        return Optional.ofNullable(chunks);
    }

    /** From now on each read of the SSTable's data and indexes is checked. */
    void guard(SSTableReader reader) {
        chunks().orElseThrow().guard(reader);
        CheckedIndex.install(reader, this);
    }

    void forget(String component) {
        pages.remove(component);
    }

    int @Nullable [] of(String component) {
        return pages.get(component);
    }

    /** Fails unless each component is there and unchanged. The pacer is told of the size of each read. */
    void verify(SSTableFiles sstable, IntConsumer pacer) throws IOException {
        for (Map.Entry<String, int[]> component : pages.entrySet()) {
            if (!Arrays.equals(component.getValue(), pagesOf(sstable.file(component.getKey()), pacer))) {
                throw new IOException(component.getKey() + " does not match its checksums");
            }
        }
    }

    private static int[] pagesOf(Path file, IntConsumer pacer) throws IOException {
        IntStream.Builder checksums = IntStream.builder();
        byte[] piece = new byte[PAGES_A_READ * PAGE_BYTES];
        try (InputStream in = Files.newInputStream(file)) {
            for (int size; (size = in.readNBytes(piece, 0, piece.length)) > 0; pacer.accept(size)) {
                for (int offset = 0; offset < size; offset += PAGE_BYTES) {
                    checksums.add(crc(ByteBuffer.wrap(piece, offset, Math.min(PAGE_BYTES, size - offset))));
                }
            }
        }
        return checksums.build().toArray();
    }

    /** Of what remains in the buffer, which it uses up. */
    static int crc(ByteBuffer bytes) {
        CRC32 crc = new CRC32();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    static Path fileFor(Path dataDir, SSTableFiles sstable) {
        return dataDir.resolve(FOLDER).resolve(sstable.name() + "Checksums.db");
    }

    void save(Path file, OpenOption... options) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        out.writeByte(chunks == null ? WITHOUT_CHUNKS : WITH_CHUNKS);
        if (chunks != null) {
            chunks.writeTo(out);
        }
        for (Map.Entry<String, int[]> component : pages.entrySet()) {
            out.writeUTF(component.getKey());
            out.writeInt(component.getValue().length);
            for (int checksum : component.getValue()) {
                out.writeInt(checksum);
            }
        }
        out.writeInt(crc(ByteBuffer.wrap(bytes.toByteArray())));
        Files.createDirectories(file.getParent());
        Files.write(file, bytes.toByteArray(), options);
    }

    static Optional<ComponentChecksums> load(Path file) throws IOException {
        byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        int end = bytes.length - Integer.BYTES;
        if (end < 1
                || (bytes[0] != WITHOUT_CHUNKS && bytes[0] != WITH_CHUNKS)
                || ByteBuffer.wrap(bytes).getInt(end) != crc(ByteBuffer.wrap(bytes, 0, end))) {
            return Optional.empty();
        }
        ComponentChecksums checksums = new ComponentChecksums();
        DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes, 1, end - 1));
        if (bytes[0] == WITH_CHUNKS) {
            checksums.add(ChunkChecksums.readFrom(in));
        }
        while (in.available() > 0) {
            String component = in.readUTF();
            int[] pages = new int[in.readInt()];
            for (int page = 0; page < pages.length; page++) {
                pages[page] = in.readInt();
            }
            checksums.pages.put(component, pages);
        }
        return Optional.of(checksums);
    }
}
