package dev.decant.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** How far a database's MANIFEST reached at some moment. RocksDB takes one that has lost its last records for whole. */
record ManifestEnd(long number, long length) {
    private static final String PREFIX = "MANIFEST-";
    private static final String NAME = PREFIX + "[0-9]{1,10}";

    static ManifestEnd of(Path folder) throws IOException {
        String name = new String(Files.readAllBytes(folder.resolve("CURRENT")), UTF_8).strip();
        if (!name.matches(NAME)) {
            throw Failures.damaged(folder.resolve("CURRENT") + " names no MANIFEST");
        }
        return new ManifestEnd(Long.parseLong(name.substring(PREFIX.length())), Files.size(folder.resolve(name)));
    }

    /** CURRENT only names the MANIFEST. If there is just one, its loss or damage need not cost the folder. */
    static void mendCurrent(Path folder) throws IOException {
        List<String> manifests =
                Folders.names(folder).stream().filter(it -> it.matches(NAME)).toList();
        if (manifests.size() != 1) {
            return;
        }
        Path current = folder.resolve("CURRENT");
        byte[] right = (manifests.get(0) + "\n").getBytes(UTF_8);
        if (!Files.exists(current) || !Arrays.equals(Files.readAllBytes(current), right)) {
            Folders.replace(current, right);
        }
    }

    /** It may end in a compaction's record that is not synced yet, and a loss of power would then look like damage. */
    static ManifestEnd syncedIn(Path folder) throws IOException {
        try {
            return measureAndSync(folder);
        } catch (NoSuchFileException replaced) {
            // A compaction may just have begun a new one, and deleted the last.
            return measureAndSync(folder);
        }
    }

    private static ManifestEnd measureAndSync(Path folder) throws IOException {
        ManifestEnd end = of(folder);
        try (FileChannel file = FileChannel.open(end.fileIn(folder))) {
            file.force(false);
        }
        return end;
    }

    static ManifestEnd unpack(long word) {
        return new ManifestEnd(word >>> 32, word & 0xffffffffL);
    }

    long pack() {
        if ((number | length) >>> 32 != 0) {
            throw new IllegalStateException(this + " does not fit in a proof");
        }
        return (number << 32) | length;
    }

    /** Like {@link #of}, but only as far as RocksDB will read it. */
    static ManifestEnd readableIn(Path folder) throws IOException {
        ManifestEnd file = of(folder);
        return new ManifestEnd(file.number, RecordFile.wholeBytes(file.fileIn(folder)));
    }

    /** A later MANIFEST begins with all that an earlier one had, and does not open without it. */
    boolean reaches(ManifestEnd other) {
        return number > other.number || (number == other.number && length >= other.length);
    }

    private Path fileIn(Path folder) {
        return folder.resolve(String.format(Locale.ROOT, "%s%06d", PREFIX, number));
    }
}
