package dev.decant.storage.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** What is done to folders, so that it outlasts a loss of power. */
final class Folders {
    private Folders() {}

    static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }

    /** With all that is missing above it. One that exists is synced too, as its maker may have been killed before that. */
    static void create(Path folder) throws IOException {
        Path parent = parentOf(folder);
        if (!Files.isDirectory(parent)) {
            create(parent);
        }
        if (!Files.isDirectory(folder)) {
            Files.createDirectories(folder);
        }
        if (Files.isWritable(parent)) {
            sync(parent);
        }
    }

    /** Whole or not at all. */
    static void replace(Path file, byte[] content) throws IOException {
        Path next = file.resolveSibling(file.getFileName() + ".next");
        Files.write(next, content);
        try (FileChannel channel = FileChannel.open(next, StandardOpenOption.WRITE)) {
            channel.force(true);
        }
        Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        sync(parentOf(file));
    }

    static Path parentOf(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }

    /** None if there is no such folder. */
    static List<String> names(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(it -> it.getFileName().toString()).toList();
        } catch (NoSuchFileException none) {
            return List.of();
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    static long bytesIn(Path path) throws IOException {
        long bytes = path.toFile().length();
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (String name : names(path)) {
                bytes += bytesIn(path.resolve(name));
            }
        }
        return bytes;
    }

    static void deleteAll(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (String name : names(path)) {
                deleteAll(path.resolve(name));
            }
        }
        Files.deleteIfExists(path);
    }

    /** This user's own folder inside one that all users can write to. */
    static Path privateIn(Path shared) throws IOException {
        int user = (int) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
        Path folder = shared.resolve("decant-" + user);
        var onlyOurs = PosixFilePermissions.fromString("rwx------");
        try {
            return Files.createDirectory(folder, PosixFilePermissions.asFileAttribute(onlyOurs));
        } catch (FileAlreadyExistsException e) {
            int owner = (int) Files.getAttribute(folder, "unix:uid", LinkOption.NOFOLLOW_LINKS);
            if (owner != user
                    || !Files.getPosixFilePermissions(folder, LinkOption.NOFOLLOW_LINKS)
                            .equals(onlyOurs)) {
                throw new IOException(folder + " must belong to this user, and be closed to all others", e);
            }
            return folder;
        }
    }
}
