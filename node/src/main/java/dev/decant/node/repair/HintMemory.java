package dev.decant.node.repair;

import dev.decant.node.bulk.RowTable;
import dev.decant.node.internals.WriteInFlight;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;

/**
 * Bounds the rows that a coordinator keeps in case a replica needs a hint. A silent replica would make that all that clients can
 * write in four seconds. Only the latest writes can become hints, and the repair carries the others.
 */
final class HintMemory {
    /** A node cannot take smaller writes fast enough to fill its heap. */
    private static final int LEAST_BYTES = 4 << 10;

    /** A collector may take twice the size for a large row. */
    private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private record Kept(WriteInFlight write, int bytes) {}

    /** By message id, which is the same for all replicas. The oldest first, answered or not. */
    private final Map<Long, Kept> latest = new LinkedHashMap<>();

    private long bytes;

    void sending(Message<?> message, InetAddressAndPort to) {
        int size = message.serializedSize(MessagingService.current_version);
        if (size >= LEAST_BYTES && RowTable.takesAllOf((Mutation) message.payload)) {
            WriteInFlight.of(message, to).ifPresent(write -> keep(message.id(), new Kept(write, size)));
        }
    }

    private synchronized void keep(long id, Kept kept) {
        if (latest.putIfAbsent(id, kept) == null) {
            bytes += kept.bytes;
        }
        for (Iterator<Kept> oldest = latest.values().iterator(); bytes > MOST_BYTES; oldest.remove()) {
            Kept next = oldest.next();
            next.write.forgoHints();
            bytes -= next.bytes;
        }
    }
}
