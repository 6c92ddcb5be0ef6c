package dev.decant.storage.disk;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.rocksdb.RocksDBException;

/**
 * A loss of power can leave a file longer than what had reached the disk, with zeros for the rest. RocksDB takes such a last record
 * for damage. It was never synced, so it is cut off. Should it be rot after all, the disk is then old, and its replica catches up.
 */
final class TornTail {
    private static final int SECTOR_BYTES = 512;

    /** More than any one write. */
    private static final int MOST_BYTES = 64 << 20;

    private TornTail() {}

    /** In the MANIFEST, and in the last log that was written to. Gives the names of those, which it has read whole. */
    static List<String> cutIn(Path folder) throws IOException, RocksDBException {
        List<String> read = new ArrayList<>();
        for (String kind : List.of("[0-9]+\\.log", "MANIFEST-[0-9]+")) {
            Optional<String> last = Folders.names(folder).stream()
                    .filter(name ->
                            name.matches(kind) && folder.resolve(name).toFile().length() > 0)
                    .max(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
            if (last.isPresent()) {
                cut(folder.resolve(last.get()));
                read.add(last.get());
            }
        }
        return read;
    }

    private static void cut(Path file) throws IOException, RocksDBException {
        long flaw = RecordFile.wholeBytes(file);
        long rest = Files.size(file) - flaw;
        if (rest > 0 && rest <= MOST_BYTES && hasBlankSector(file, flaw) && !RecordFile.hasIntactAfter(file, flaw)) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.truncate(flaw).force(true);
            }
        }
    }

    /** Of the first and the last sector, only the part counts that lies in the tail. */
    private static boolean hasBlankSector(Path file, long from) throws IOException {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
            in.skipNBytes(from);
            byte[] sector = in.readNBytes((int) (SECTOR_BYTES - from % SECTOR_BYTES));
            for (; sector.length > 0; sector = in.readNBytes(SECTOR_BYTES)) {
                if (Arrays.equals(sector, new byte[sector.length])) {
                    return true;
                }
            }
            return false;
        }
    }
}
