package dev.decant.lab.faults.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** Looks for a text in the files of a node, which may be running. Files of rows are compressed, so they are also read row by row. */
record FileSearch(String text) {
    List<Path> in(Path folder) {
        File[] inside = folder.toFile().listFiles();
        return inside == null
                ? List.of()
                : Stream.of(inside)
                        .flatMap(it -> it.isDirectory()
                                ? in(it.toPath()).stream()
                                : Stream.of(it.toPath()).filter(this::isIn))
                        .toList();
    }

    private boolean isIn(Path file) {
        try {
            return isIn(Files.readAllBytes(file)) || (file.toString().endsWith(".sst") && isInRowsOf(file));
        } catch (IOException | RocksDBException goneOrUnfinished) {
            return false;
        }
    }

    private boolean isInRowsOf(Path file) throws RocksDBException {
        RocksDB.loadLibrary();
        try (Options options = new Options();
                ReadOptions reading = new ReadOptions();
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(file.toString());
            try (SstFileReaderIterator rows = reader.newIterator(reading)) {
                rows.seekToFirst();
                while (rows.isValid() && !isIn(rows.key()) && !isIn(rows.value())) {
                    rows.next();
                }
                return rows.isValid();
            }
        }
    }

    private boolean isIn(byte[] bytes) {
        return new String(bytes, ISO_8859_1).contains(text);
    }
}
