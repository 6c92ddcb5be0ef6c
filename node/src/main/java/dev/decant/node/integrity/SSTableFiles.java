package dev.decant.node.integrity;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableFormat.Components;

/**
 * The components of one SSTable, by their names alone, so that they can be looked at before Cassandra starts.
 *
 * @param prefix what their names have in common, such as {@code da-1-bti-}
 */
record SSTableFiles(Path folder, String prefix) {
    static final String DATA = "Data.db";
    static final String CONTENTS = "TOC.txt";

    private static final String DIGEST = "Digest.crc32";
    private static final Pattern COMPONENT = Pattern.compile("(\\w+-\\w+-[a-z]+-)\\w+\\.\\w+");
    private static final int PIECE_BYTES = 64 << 10;

    /** Empty for any other kind of file. */
    static Optional<SSTableFiles> of(Path file) {
        Matcher name = COMPONENT.matcher(String.valueOf(file.getFileName()));
        return name.matches()
                ? Optional.of(new SSTableFiles(requireNonNull(file.getParent()), name.group(1)))
                : Optional.empty();
    }

    static SSTableFiles of(Descriptor sstable) {
        return of(sstable.fileFor(Components.DATA).toPath().toAbsolutePath()).orElseThrow();
    }

    String componentIn(Path file) {
        return String.valueOf(file.getFileName()).substring(prefix.length());
    }

    Path file(String component) {
        return folder.resolve(prefix + component);
    }

    /** Its keyspace's folder, its table's, and the prefix. */
    Path name() {
        return folder.subpath(folder.getNameCount() - 2, folder.getNameCount()).resolve(prefix);
    }

    /** The components that it says it has. The list is written last. */
    List<String> contents() throws IOException {
        List<String> names = Files.readAllLines(file(CONTENTS), StandardCharsets.ISO_8859_1);
        if (!names.contains(DATA) || !names.stream().allMatch(name -> name.matches("[\\w.]+"))) {
            throw new IOException(CONTENTS + " is no list of components");
        }
        return names;
    }

    /**
     * Cassandra syncs every component but the list, so a loss of power leaves that blank beside rows that are safe, and
     * may be nowhere else.
     */
    boolean hasBlankContents() throws IOException {
        return Files.exists(file(CONTENTS))
                && Files.readString(file(CONTENTS), StandardCharsets.ISO_8859_1)
                        .chars()
                        .allMatch(it -> it == 0);
    }

    /** Writes the list again, from the files that are there. */
    void listContents() throws IOException {
        Path list = file(CONTENTS);
        // An unfinished compaction's log knows its files by their times.
        FileTime written = Files.getLastModifiedTime(list);
        try (Stream<Path> files = Files.list(folder)) {
            List<String> components = files.filter(file -> of(file).equals(Optional.of(this)))
                    .map(this::componentIn)
                    .sorted()
                    .toList();
            Files.write(list, components, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
        }
        Files.setLastModifiedTime(list, written);
    }

    /** Whether a check failed because of the file, rather than for want of permission or of file descriptors. */
    static boolean isDamage(IOException failure) {
        return failure instanceof NoSuchFileException || !(failure instanceof FileSystemException);
    }

    /** May take its time, or end the check by saying false. */
    interface PieceObserver {
        boolean see(long position, ByteBuffer piece);
    }

    /** Reads all the data, and fails unless it has the checksum that Cassandra wrote beside it. */
    void verifyData(PieceObserver observer) throws IOException {
        CRC32 crc = new CRC32();
        ByteBuffer piece = ByteBuffer.allocate(PIECE_BYTES);
        try (FileChannel data = FileChannel.open(file(DATA))) {
            for (long position = 0; data.read(piece.clear()) > 0; position += piece.limit()) {
                crc.update(piece.flip());
                if (!observer.see(position, piece.rewind())) {
                    return;
                }
            }
        }
        if (!Files.readString(file(DIGEST), StandardCharsets.ISO_8859_1).equals(Long.toString(crc.getValue()))) {
            throw new IOException(DATA + " does not match " + DIGEST);
        }
    }

    @Override
    public String toString() {
        return file("*").toString();
    }
}
