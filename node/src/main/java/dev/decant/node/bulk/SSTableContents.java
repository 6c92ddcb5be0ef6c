package dev.decant.node.bulk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.io.sstable.KeyReader;
import org.apache.cassandra.io.sstable.format.SSTableReader;

/** How many bytes of each storage an SSTable holds, before compression. A file's index is read once, when first asked. */
final class SSTableContents {
    /** A partition that is no larger holds only its tombstone. */
    static final int EMPTY_PARTITION_BYTES = 48;

    private final Map<SSTableReader, Map<String, Long>> known = Collections.synchronizedMap(new WeakHashMap<>());

    /** By file, then by storage id. A file may be gone by the time that this returns. */
    Map<SSTableReader, Map<String, Long>> of(ColumnFamilyStore store) {
        Map<SSTableReader, Map<String, Long>> files = new HashMap<>();
        try (ColumnFamilyStore.RefViewFragment view =
                store.selectAndReference(View.selectFunction(SSTableSet.CANONICAL))) {
            view.sstables.forEach(file -> files.put(file, known.computeIfAbsent(file, SSTableContents::read)));
        }
        return files;
    }

    private static Map<String, Long> read(SSTableReader file) {
        Map<String, Long> bytes = new HashMap<>();
        try (KeyReader keys = file.keyReader()) {
            while (!keys.isExhausted()) {
                String storage = RowTable.storageId(keys.key()).intern();
                long start = keys.dataPosition();
                long size = (keys.advance() ? keys.dataPosition() : file.uncompressedLength()) - start;
                if (size > EMPTY_PARTITION_BYTES) {
                    bytes.merge(storage, size, Long::sum);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
    }
}
