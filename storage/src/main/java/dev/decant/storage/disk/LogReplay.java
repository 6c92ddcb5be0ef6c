package dev.decant.storage.disk;

import dev.decant.store.port.DiskFailure;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Turns what the intact batches of a write-ahead log have put into sorted files. Their deletions are left out. */
final class LogReplay {
    private static final int FILE_BYTES = 8 << 20;

    /** A sequence number and a count. */
    private static final int HEAD_BYTES = 12;

    private static final int PUT = 1;
    private static final int PUT_IN_COLUMN = 5;

    private final Path prefix;
    private final Omissions omissions;
    private final Map<Integer, NavigableMap<byte[], byte[]>> columns = new TreeMap<>();
    private final List<SortedFile> files = new ArrayList<>();
    private long bytes;

    private LogReplay(Path prefix, Omissions omissions) {
        this.omissions = omissions;
        this.prefix = prefix;
    }

    static List<SortedFile> of(Path log, Path into, Omissions omissions) throws RocksDBException {
        LogReplay replay = new LogReplay(into.resolve(log.getFileName()), omissions);
        try {
            RecordFile.forEachIntact(log, replay::take);
            if (RecordFile.wholeBytes(log) < Files.size(log)) {
                omissions.noteDamage(log);
            }
        } catch (IOException | DiskFailure e) {
            omissions.passOver(log, e);
        }
        replay.flush();
        return replay.files;
    }

    private void take(ByteBuffer batch) throws RocksDBException {
        try {
            parse(batch);
        } catch (BufferUnderflowException | IllegalArgumentException noBatch) {
            omissions.noteUnread();
        }
        if (bytes > FILE_BYTES) {
            flush();
        }
    }

    private void parse(ByteBuffer batch) {
        batch.position(Math.min(HEAD_BYTES, batch.limit()));
        while (batch.hasRemaining()) {
            int kind = batch.get();
            // These are deletions, puts, merges and deletions of ranges. Some name a column, and the others mean the
            // first.
            int column =
                    switch (kind) {
                        case 0, PUT, 2, 15 -> Database.OWN_COLUMN;
                        case 4, PUT_IN_COLUMN, 6, 14 -> varint(batch);
                        default -> throw new IllegalArgumentException("a change of the unknown kind " + kind);
                    };
            byte[] key = field(batch);
            byte[] value = kind == 0 || kind == 4 ? new byte[0] : field(batch);
            if (kind == PUT || kind == PUT_IN_COLUMN) {
                columns.computeIfAbsent(column, first -> new TreeMap<>(Arrays::compareUnsigned))
                        .put(key, value);
                bytes += key.length + value.length;
            }
        }
    }

    private static byte[] field(ByteBuffer in) {
        int length = varint(in);
        if (length < 0 || length > in.remaining()) {
            throw new BufferUnderflowException();
        }
        byte[] field = new byte[length];
        in.get(field);
        return field;
    }

    private static int varint(ByteBuffer in) {
        int value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = in.get();
            value |= (next & 0x7f) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    private void flush() throws RocksDBException {
        for (Map.Entry<Integer, NavigableMap<byte[], byte[]>> column : columns.entrySet()) {
            Path path = Path.of(prefix + "." + files.size());
            NavigableMap<byte[], byte[]> entries = column.getValue();
            try (EnvOptions plain = new EnvOptions();
                    Options options = new Options();
                    SstFileWriter out = new SstFileWriter(plain, options)) {
                out.open(path.toString());
                for (Map.Entry<byte[], byte[]> entry : entries.entrySet()) {
                    out.put(entry.getKey(), entry.getValue());
                }
                out.finish();
            }
            files.add(new SortedFile(path, column.getKey(), entries.firstKey(), entries.lastKey(), omissions));
        }
        columns.clear();
        bytes = 0;
    }
}
