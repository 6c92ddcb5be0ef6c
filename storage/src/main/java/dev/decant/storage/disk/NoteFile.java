package dev.decant.storage.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A node's note, which it keeps twice. It says where the catalog is, so an only node could not find its own replicas without
 * it.
 */
final class NoteFile {
    private final Path folder;

    /** In the order of writing, so the first that is whole is the latest. */
    private final List<Path> copies;

    private Optional<byte[]> latest = Optional.empty();

    NoteFile(Path folder) throws IOException {
        this.folder = folder;
        this.copies = List.of(folder.resolve("note"), folder.resolve("note.spare"));
        for (Path copy : copies) {
            latest = latest.isPresent() ? latest : CheckedFile.read(copy);
        }
    }

    synchronized Optional<byte[]> latest() {
        return latest;
    }

    synchronized void keep(byte[] note) throws IOException {
        latest = Optional.of(note);
        Folders.create(folder);
        for (Path copy : copies) {
            CheckedFile.write(copy, note);
        }
    }

    /** Writes a copy again that is lost, damaged or behind. */
    synchronized void mend() throws IOException {
        if (latest.isEmpty()) {
            return;
        }
        for (Path copy : copies) {
            if (!Arrays.equals(CheckedFile.read(copy).orElse(null), latest.get())) {
                CheckedFile.write(copy, latest.get());
            }
        }
    }
}
