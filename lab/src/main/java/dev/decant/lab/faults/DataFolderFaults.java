package dev.decant.lab.faults;

import dev.decant.cluster.ClusterProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** What can happen to a storage node's data folder. */
public record DataFolderFaults(Path path) {

    private static final String FILLER = "filler";

    public DataFolderFaults(ClusterProcess node) {
        this(Path.of(node.dataDir()));
    }

    /** The node must be dead or paused. The copy is then what a snapshot of its volume would hold. */
    public Path snapshot() {
        Path copy = Path.of(path + ".copy-" + UUID.randomUUID());
        run("cp", "-a", "--sparse=always", path.toString(), copy.toString());
        return copy;
    }

    public void empty() {
        list(path).forEach(DataFolderFaults::delete);
    }

    public void putBack(Path snapshot) {
        empty();
        run("cp", "-a", snapshot + "/.", path.toString());
        delete(snapshot);
    }

    /** Every file that has a byte in it, and whose path within the folder matches. */
    public List<Path> files(String pattern) {
        // Unlike Files.walk, find goes on past a file that a running node has just deleted.
        return run("sh", "-c", "find \"$0\" -type f -size +0 2>/dev/null; true", path.toString())
                .lines()
                .sorted()
                .map(Path::of)
                .filter(file -> path.relativize(file).toString().matches(pattern))
                .toList();
    }

    /** Changes the file in place, as a bad disk would. Says whether the file was still there, and long enough. */
    public static boolean flip(Path file, long offset, int bits) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer one = ByteBuffer.allocate(1);
            return channel.read(one, offset) == 1
                    && channel.write(one.put(0, (byte) (one.get(0) ^ bits)).flip(), offset) == 1;
        } catch (NoSuchFileException gone) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A dead node loses its log, and so its whole disk, since the log lies among the rows. Returns the bytes of both. */
    public long loseLogAndRows() {
        long bytes = files(".*\\.(log|sst)").stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
        empty();
        return bytes;
    }

    /** Takes all the space that is left, and returns how many bytes are then free. */
    public long fill() {
        succeeds("dd", "if=/dev/zero", "of=" + path.resolve(FILLER), "bs=1M", "oflag=append", "conv=notrunc");
        return free();
    }

    public long free() {
        return path.toFile().getUsableSpace();
    }

    public void makeRoom() {
        delete(path.resolve(FILLER));
    }

    public static boolean canMount(Path scratch) {
        run("mkdir", "-p", scratch.toString());
        boolean can = succeeds("mount", "-t", "tmpfs", "-o", "size=1m", "decant", scratch.toString());
        unmount(scratch);
        delete(scratch);
        return can;
    }

    public void mount() {
        Path content = snapshot();
        long mebibytes = mebibytes();
        empty();
        run("mount", "-t", "tmpfs", "-o", "size=" + (mebibytes + 768) + "m", "decant", path.toString());
        putBack(content);
    }

    /** Of a mounted disk: leaves about so much free. */
    public void resize(int spareMiB) {
        run("mount", "-o", "remount,size=" + (mebibytes() + spareMiB) + "m", path.toString());
    }

    private long mebibytes() {
        // A running node may delete a file under it.
        return Long.parseLong(run("sh", "-c", "du -sm --apparent-size \"$0\" 2>/dev/null; true", path.toString())
                .split("\\s")[0]);
    }

    public static void unmount(Path path) {
        succeeds("umount", "--lazy", path.toString());
    }

    public static void delete(Path tree) {
        run("rm", "-rf", tree.toString());
    }

    public static List<Path> list(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean succeeds(String... command) {
        try {
            run(command);
            return true;
        } catch (IllegalStateException failed) {
            return false;
        }
    }

    private static String run(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IOException(output);
            }
            return output;
        } catch (IOException e) {
            throw new IllegalStateException(String.join(" ", command) + ": " + e.getMessage(), e);
        }
    }
}
