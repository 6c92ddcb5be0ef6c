package dev.decant.lab.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.decant.lab.history.HistoryEntry.Access;
import dev.decant.lab.history.HistoryEntry.Order;
import dev.decant.lab.history.HistoryEntry.Settled;
import dev.decant.lab.history.HistoryEntry.Sighting;
import dev.decant.protocol.row.Coded;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The form of a history on disk: the header as JSON, then tagged binary entries of about 80 bytes. */
public final class HistoryFile {

    private static final int MAGIC = 0xDECA0001;
    private static final ObjectMapper JSON = new ObjectMapper();

    private final DataInputStream in;

    /** Most reads repeat a version, so sharing the strings halves a history's memory. */
    private final Map<String, String> versions = new HashMap<>();

    private HistoryFile(DataInputStream in) {
        this.in = in;
    }

    public static History read(Path file) throws IOException {
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16))) {
            if (in.readInt() != MAGIC) {
                throw new IOException(file + " is not a history");
            }
            HistoryHeader header = JSON.readValue(in.readNBytes(in.readInt()), HistoryHeader.class);
            HistoryFile reader = new HistoryFile(in);
            List<HistoryEntry> entries = new ArrayList<>();
            for (int tag = in.read(); tag >= 0; tag = in.read()) {
                entries.add(reader.entry(tag));
            }
            return new History(header, entries);
        }
    }

    private HistoryEntry entry(int tag) throws IOException {
        return switch (tag) {
            case 'A' ->
                new Access(
                        Coded.of(Verb.class, in.readByte()),
                        in.readByte(),
                        in.readInt(),
                        in.readInt(),
                        in.readLong(),
                        in.readLong(),
                        in.readLong(),
                        Coded.of(Outcome.class, in.readByte()),
                        in.readLong(),
                        versions.computeIfAbsent(in.readUTF(), version -> version));
            case 'S' -> new Settled(in.readLong(), in.readLong());
            case 'O' -> new Order(in.readInt(), in.readLong());
            case 'T' ->
                new Sighting(
                        in.readInt(),
                        in.readUTF(),
                        in.readLong(),
                        in.readUTF(),
                        in.readUTF(),
                        in.readUTF(),
                        in.readInt());
            default -> throw new IOException("the history is damaged: no entry has the tag " + tag);
        };
    }

    static void writeHeader(DataOutputStream out, HistoryHeader header) throws IOException {
        byte[] json = JSON.writeValueAsBytes(header);
        out.writeInt(MAGIC);
        out.writeInt(json.length);
        out.write(json);
    }

    static void write(DataOutputStream out, HistoryEntry entry) throws IOException {
        if (entry instanceof Access access) {
            out.writeByte('A');
            out.writeByte(access.verb().code());
            out.writeByte(access.site());
            out.writeInt(access.table());
            out.writeInt(access.key());
            out.writeLong(access.request());
            out.writeLong(access.start());
            out.writeLong(access.end());
            out.writeByte(access.outcome().code());
            out.writeLong(access.write());
            out.writeUTF(access.version());
        } else if (entry instanceof Settled settled) {
            out.writeByte('S');
            out.writeLong(settled.start());
            out.writeLong(settled.end());
        } else if (entry instanceof Order order) {
            out.writeByte('O');
            out.writeInt(order.table());
            out.writeLong(order.start());
        } else if (entry instanceof Sighting sighting) {
            out.writeByte('T');
            out.writeInt(sighting.table());
            out.writeUTF(sighting.server());
            out.writeLong(sighting.start());
            out.writeUTF(sighting.primary());
            out.writeUTF(sighting.state());
            out.writeUTF(sighting.target());
            out.writeInt(sighting.storages());
        }
    }
}
