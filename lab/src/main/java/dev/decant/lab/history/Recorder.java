package dev.decant.lab.history;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Appends entries to a history file, from any thread, and is the clock that they are timed by. */
public final class Recorder implements AutoCloseable {

    private final Path file;
    private final DataOutputStream out;
    private final long origin = System.nanoTime();

    public Recorder(Path file, HistoryHeader header) {
        this.file = file;
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 16));
            HistoryFile.writeHeader(out, header);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public long now() {
        return System.nanoTime() - origin;
    }

    public synchronized void add(HistoryEntry entry) {
        try {
            HistoryFile.write(out, entry);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Everything recorded so far. */
    public synchronized History history() {
        try {
            out.flush();
            return HistoryFile.read(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() {
        try {
            out.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
