package dev.decant.cli.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.Set;
import java.util.UUID;

/**
 * A file that gets its name only once all of it is on disk. Until then it has one that no other command shares. It has the
 * mode, group and owner of the file that it replaces, as far as this user may give them.
 */
public final class PartialFile implements AutoCloseable {
    private final Path file;
    private final Path partial;
    private final FileOutputStream out;

    public PartialFile(Path file) throws IOException {
        // The rename would take the place of a link, a pipe or a device, and nothing would reach what is behind it.
        if (Files.exists(file, NOFOLLOW_LINKS) && !Files.isRegularFile(file, NOFOLLOW_LINKS)) {
            throw new IOException(file + " is not a plain file, so it is not replaced");
        }
        if (Files.notExists(file.toAbsolutePath().getParent())) {
            throw new NoSuchFileException(String.valueOf(file.getParent()));
        }
        this.file = file;
        partial = file.resolveSibling(UUID.randomUUID() + ".partial");
        if (Files.exists(file)) {
            PosixFileAttributes old = Files.readAttributes(file, PosixFileAttributes.class);
            // Private from the start: whoever has opened a file can go on reading it.
            Files.createFile(partial, PosixFilePermissions.asFileAttribute(EnumSet.of(OWNER_READ, OWNER_WRITE)));
            out = new FileOutputStream(partial.toFile());
            inherit(old, Files.getFileAttributeView(partial, PosixFileAttributeView.class, NOFOLLOW_LINKS));
        } else {
            out = new FileOutputStream(Files.createFile(partial).toFile());
        }
    }

    private static void inherit(PosixFileAttributes old, PosixFileAttributeView heir) throws IOException {
        Set<PosixFilePermission> mode = old.permissions();
        try {
            heir.setGroup(old.group());
            heir.setOwner(old.owner());
        } catch (FileSystemException notOursToGive) {
            if (!heir.readAttributes().group().equals(old.group())) {
                mode.removeAll(EnumSet.of(GROUP_READ, GROUP_WRITE, GROUP_EXECUTE));
            }
        }
        heir.setPermissions(mode);
    }

    /** Not to be closed: that is left to this file. */
    OutputStream stream() {
        return out;
    }

    public void write(byte[] bytes) throws IOException {
        out.write(bytes);
    }

    /** The file and its name are on disk when this returns. */
    public void finish() throws IOException {
        out.getFD().sync();
        Files.move(partial, file, ATOMIC_MOVE);
        syncName(file);
    }

    public static void syncName(Path file) throws IOException {
        try (FileChannel names = FileChannel.open(file.toAbsolutePath().getParent())) {
            names.force(true);
        }
    }

    @Override
    public void close() throws IOException {
        try (out) {
            Files.deleteIfExists(partial);
        }
    }
}
