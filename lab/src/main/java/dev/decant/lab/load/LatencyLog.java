package dev.decant.lab.load;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Every get's, put's and delete's latency, with its table, in about 4 bytes. A report can then tell afterwards which
 * tables were moving. To ask the servers that while measuring would itself cost clients time.
 */
public final class LatencyLog implements AutoCloseable {
    private static final int READ = 'r';
    private static final int WRITE = 'w';
    private static final int VERDICT = 'v';

    /** @param second when it fell due, in Unix time */
    public record Request(long second, String table, boolean write, int micros, boolean failed) {}

    /** Emptied at the end of each window, so that no client's thread compresses or writes. */
    private final Queue<Request> pending = new ConcurrentLinkedQueue<>();

    private final Map<String, Integer> numbers = new HashMap<>();
    private final DataOutputStream out;

    LatencyLog(Path file, List<String> tables) throws IOException {
        out = new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(file), true)));
        out.writeInt(tables.size());
        for (String table : tables) {
            numbers.put(table, numbers.size());
            out.writeUTF(table);
        }
    }

    void add(Request request) {
        pending.add(request);
    }

    void flush() throws IOException {
        for (Request next = pending.poll(); next != null; next = pending.poll()) {
            out.write(next.write() ? WRITE : READ);
            out.writeLong(next.second());
            out.writeBoolean(next.failed());
            out.writeInt(requireNonNull(numbers.get(next.table())));
            out.writeInt(next.micros());
        }
        out.flush();
    }

    void endWith(long violations) throws IOException {
        flush();
        out.write(VERDICT);
        out.writeLong(violations);
    }

    @Override
    public void close() throws IOException {
        out.close();
    }

    /** Hands over every request, and gives the violations that the load found: none if it has not come to its check. */
    public static OptionalLong read(Path file, Consumer<Request> each) throws IOException {
        try (var in = new DataInputStream(new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file))))) {
            List<String> tables = new ArrayList<>();
            for (int left = in.readInt(); left > 0; left--) {
                tables.add(in.readUTF());
            }
            for (int code = in.readByte(); code != VERDICT; code = in.readByte()) {
                long second = in.readLong();
                boolean failed = in.readBoolean();
                each.accept(new Request(second, tables.get(in.readInt()), code == WRITE, in.readInt(), failed));
            }
            return OptionalLong.of(in.readLong());
        } catch (EOFException unfinished) {
            return OptionalLong.empty();
        }
    }
}
