package dev.decant.core.lease;

import dev.decant.core.ProtocolLimits;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The servers of this site, each with its latest heartbeat. */
public final class Roster {
    /**
     * What a server says of itself.
     *
     * @param lease how long its leases are, so that no mover has to be configured to match
     * @param applied how far it has applied each log of the bulletin
     * @param report whatever else it has to tell the movers
     */
    public record Heartbeat(Duration lease, String doorbell, Map<String, Long> applied, byte[] report) {}

    public record Server(String run, Heartbeat heartbeat, Duration still) {
        public String name() {
            return Runs.nameOf(run);
        }

        /** Whether a lease of this server is over after so long. The tenth is for clocks that tick at other rates. */
        public boolean leaseEndsWithin(Duration time) {
            return time.compareTo(heartbeat.lease().plus(heartbeat.lease().dividedBy(10))) > 0;
        }
    }

    private final Runs runs;

    public Roster(Ports ports, ProtocolLimits limits) {
        this.runs = new Runs(ports, limits, Sheet.ofSite("roster"));
    }

    CompletableFuture<Void> beat(String run, long counter, Heartbeat heartbeat) {
        return runs.write(run, counter, encode(heartbeat));
    }

    private static byte[] encode(Heartbeat heartbeat) {
        Wire.Out value = Wire.out()
                .number(heartbeat.lease().toMillis())
                .text(heartbeat.doorbell())
                .list(
                        heartbeat.applied().entrySet(),
                        (out, log) -> out.text(log.getKey()).number(log.getValue()));
        return value.bytes(heartbeat.report()).seal();
    }

    CompletableFuture<Void> leave(String run, long counter) {
        return runs.erase(run, counter);
    }

    public CompletableFuture<List<Server>> read() {
        return runs.read().thenApply(seen -> seen.stream().map(Roster::server).toList());
    }

    /** A server that may still hold a lease must stay in sight, however briefly logs are kept. */
    CompletableFuture<?> tidy() {
        return runs.read()
                .thenCompose(seen -> runs.eraseDead(seen.stream()
                        .filter(it -> server(it).leaseEndsWithin(it.still()))
                        .toList()));
    }

    private static Server server(Runs.Seen seen) {
        return new Server(seen.line().key(), Wire.read(seen.line().value(), Roster::heartbeat), seen.still());
    }

    private static Heartbeat heartbeat(Wire.In in) {
        Duration lease = Duration.ofMillis(in.number());
        String doorbell = in.text();
        Map<String, Long> applied = new TreeMap<>();
        in.list(log -> Map.entry(log.text(), log.number())).forEach(log -> applied.put(log.getKey(), log.getValue()));
        return new Heartbeat(lease, doorbell, applied, in.bytes());
    }
}
