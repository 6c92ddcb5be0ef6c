package dev.decant.protocol.lease;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.RecordCodec;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The servers of this site, each with its latest heartbeat. */
public final class ServerRegistry {
    /**
     * What a server says of itself.
     *
     * @param lease how long its leases are, so that no mover has to be configured to match
     * @param applied how far it has applied each log of the invalidation log
     * @param wallMicros what its clock showed, or zero from an older server. No lease rests on it
     * @param key seals its {@link HandshakeNote}s. It is empty below format level 5
     */
    public record Heartbeat(Duration lease, String wakeup, Map<String, Long> applied, long wallMicros, String key) {}

    public record Server(String run, Heartbeat heartbeat, Duration still) {
        public String name() {
            return HeartbeatTable.nameOf(run);
        }

        public boolean leaseEndsWithin(Duration time) {
            return ProtocolLimits.leaseEndsWithin(heartbeat.lease(), time);
        }
    }

    public static final MetadataPartition PARTITION = Runs.Kind.SERVER.partition();

    private final HeartbeatTable runs;

    public ServerRegistry(Ports ports, ProtocolLimits limits) {
        this.runs = new HeartbeatTable(ports, limits, PARTITION);
    }

    CompletableFuture<Void> beat(String run, long counter, Heartbeat heartbeat) {
        return runs.write(run, counter, encode(heartbeat));
    }

    private static byte[] encode(Heartbeat heartbeat) {
        RecordCodec.Out value = RecordCodec.out()
                .number(heartbeat.lease().toMillis())
                .text(heartbeat.wakeup())
                .list(
                        heartbeat.applied().entrySet(),
                        (out, log) -> out.text(log.getKey()).number(log.getValue()));
        value.bytes(
                ByteBuffer.allocate(Long.BYTES).putLong(heartbeat.wallMicros()).array());
        return (heartbeat.key().isEmpty() ? value : value.text(heartbeat.key())).seal();
    }

    CompletableFuture<Void> leave(String run, long counter) {
        return runs.erase(run, counter);
    }

    public CompletableFuture<List<Server>> read() {
        return runs.read()
                .thenApply(seen -> seen.stream().map(ServerRegistry::server).toList());
    }

    /** A server that may still hold a lease must stay in sight, however briefly logs are kept. */
    CompletableFuture<?> tidy() {
        return runs.read()
                .thenCompose(seen -> runs.eraseDead(seen.stream()
                        .filter(it -> server(it).leaseEndsWithin(it.still()))
                        .toList()));
    }

    private static Server server(HeartbeatTable.Seen seen) {
        return new Server(
                seen.row().key(), RecordCodec.read(seen.row().value(), ServerRegistry::heartbeat), seen.still());
    }

    private static Heartbeat heartbeat(RecordCodec.In in) {
        Duration lease = Duration.ofMillis(in.number());
        String wakeup = in.text();
        Map<String, Long> applied = new TreeMap<>();
        in.list(log -> Map.entry(log.text(), log.number())).forEach(log -> applied.put(log.getKey(), log.getValue()));
        byte[] time = in.bytes();
        return new Heartbeat(
                lease,
                wakeup,
                applied,
                time.length == Long.BYTES ? ByteBuffer.wrap(time).getLong() : 0,
                in.hasMore() ? in.text() : "");
    }
}
