package dev.decant.storage.disk;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Reads from a few of a node's sorted files, past the page cache, to learn whether its disk reads at all. It blocks. */
final class TrialReads {
    enum Outcome {
        READ,
        FAILED,
        /** The file is gone, or its file system has no way past the cache. */
        UNTRIED
    }

    private static final int FILES_OF_A_FOLDER = 4;
    private static final int MOST_FILES = 12;
    private static final int BLOCK_BYTES = 64 << 10;

    private TrialReads() {}

    /** @param parents each has folders of databases */
    static List<Outcome> in(Path... parents) {
        return Stream.of(parents)
                .flatMap(TrialReads::children)
                .flatMap(folder -> children(folder)
                        .filter(it -> it.toString().endsWith(".sst"))
                        .limit(FILES_OF_A_FOLDER))
                .limit(MOST_FILES)
                .map(TrialReads::read)
                .toList();
    }

    /** One folder that cannot be listed must not keep another from being opened. */
    private static Stream<Path> children(Path folder) {
        return Stream.ofNullable(folder.toFile().list()).flatMap(Arrays::stream).map(folder::resolve);
    }

    private static Outcome read(Path file) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, ExtendedOpenOption.DIRECT)) {
            ByteBuffer block = ByteBuffer.allocateDirect(2 * BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
            return channel.read(block, 0) > 0 ? Outcome.READ : Outcome.UNTRIED;
        } catch (IOException | UnsupportedOperationException e) {
            return BadSectors.isOfTheDevice(e) ? Outcome.FAILED : Outcome.UNTRIED;
        }
    }
}
