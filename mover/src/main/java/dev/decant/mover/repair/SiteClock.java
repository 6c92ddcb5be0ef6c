package dev.decant.mover.repair;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.lease.HeartbeatTable;
import dev.decant.protocol.lease.ServerRegistry;
import dev.decant.protocol.lease.ServerRegistry.Server;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The time for which a repair may speak. A mover whose clock is ahead would claim writes that are still to come, so it takes
 * a time that its own clock has passed, and in every site half of the clocks: the servers' and one mover's. A few that are slow
 * hold nothing back. A whole site that is slow does, but so does its own part of the agreement.
 */
public final class SiteClock {
    /** By site, a time that half of its clocks have passed, in the form of a {@link RepairWatermark}. */
    static final MetadataPartition PARTITION = MetadataPartition.everywhere("site-clocks");

    private final Ports ports;
    private final Settings settings;
    private final ServerRegistry registry;
    private final HeartbeatTable sites;
    private long passedMicros;
    private long ownStamp;

    public SiteClock(Ports ports, Settings settings) {
        this.ports = ports;
        this.settings = settings;
        this.registry = new ServerRegistry(ports, settings.limits());
        this.sites = new HeartbeatTable(ports, settings.limits(), PARTITION);
    }

    /** Never fails: a time that had passed before still has. Zero if none is known. */
    CompletableFuture<Long> passedMicros() {
        return passedHere()
                .thenCombine(passedElsewhere(), Math::min)
                .thenAccept(
                        passed -> passedMicros = Math.min(passed, ports.loop().wallMicros()))
                .handle((read, failure) -> passedMicros);
    }

    /**
     * The latest time that a repair could give now. None gives a later one than this site publishes, and the server's own clock
     * speaks for that should the site's movers be down.
     */
    static CompletableFuture<Long> latestMicros(Ports ports, Settings settings) {
        return MetadataReads.line(ports, PARTITION, settings.site())
                .thenApply(row -> Math.max(
                        row.map(it -> RepairWatermark.of(it).micros() + ageMicros(settings.limits()))
                                .orElse(0L),
                        ports.loop().wallMicros()));
    }

    /** How old a site's row gets while its movers run. */
    static long ageMicros(Limits limits) {
        return 2 * limits.lately().toNanos() / 1000;
    }

    /** Tells the other sites. */
    CompletableFuture<Void> publish() {
        return MetadataReads.line(ports, PARTITION, settings.site())
                .thenCompose(last -> passedHere()
                        .thenCompose(passed -> publish(
                                last.map(MetadataRow::stamp).orElse(0L) + 1,
                                last.map(it -> RepairWatermark.of(it).micros()).orElse(0L),
                                passed)));
    }

    /** A server's part. Once the site's row stands still it writes that, until somebody else does again. */
    public CompletableFuture<Void> publishIfNoMoverDoes() {
        return sites.read()
                .thenCompose(all -> all.stream()
                        .filter(it -> it.row().key().equals(settings.site()))
                        .filter(it -> it.row().stamp() == ownStamp
                                || it.still().toNanos() / 1000 > ageMicros(settings.limits()))
                        .findFirst()
                        .map(last -> passedByServers().thenCompose(passed -> {
                            ownStamp = last.row().stamp() + 1;
                            return publish(ownStamp, passedBy(last), passed);
                        }))
                        .orElse(Async.done()));
    }

    /** A setback is noted first, as only the old row shows it. */
    private CompletableFuture<Void> publish(long stamp, long lastMicros, long micros) {
        return new ClockSetbacks(ports, settings.limits())
                .note(lastMicros, micros)
                .thenCompose(noted ->
                        sites.write(settings.site(), stamp, new RepairWatermark(micros, Optional.empty()).toBytes()));
    }

    /** No earlier than a mover would say, so that taking over does not look like a setback. */
    private CompletableFuture<Long> passedByServers() {
        return registry.read().thenApply(servers -> {
            List<Long> clocks = clocksOf(servers).stream().sorted().toList();
            return clocks.isEmpty() ? ports.loop().wallMicros() : clocks.get(clocks.size() / 2);
        });
    }

    private CompletableFuture<Long> passedHere() {
        return registry.read().thenApply(servers -> {
            List<Long> others = clocksOf(servers);
            return Stream.concat(Stream.of(ports.loop().wallMicros()), others.stream())
                    .sorted()
                    .toList()
                    .get(others.size() / 2);
        });
    }

    /** The clocks of a site that is cut off go on. One that has never told its time runs an older version, and bounds nothing. */
    private CompletableFuture<Long> passedElsewhere() {
        return sites.read()
                .thenApply(all -> all.stream()
                        .filter(it -> !it.row().key().equals(settings.site())
                                && settings.sites().contains(it.row().key()))
                        .mapToLong(SiteClock::passedBy)
                        .min()
                        .orElse(Long.MAX_VALUE));
    }

    /** A dead server's last heartbeat may have been minutes old when it was first read, so it counts only where none is alive. */
    private static List<Long> clocksOf(List<Server> servers) {
        List<Server> timed =
                servers.stream().filter(it -> it.heartbeat().wallMicros() != 0).toList();
        List<Server> alive =
                timed.stream().filter(it -> !it.leaseEndsWithin(it.still())).toList();
        return (alive.isEmpty() ? timed : alive)
                .stream().map(SiteClock::passedBy).toList();
    }

    private static long passedBy(HeartbeatTable.Seen site) {
        return RepairWatermark.of(site.row()).micros() + site.still().toNanos() / 1000;
    }

    private static long passedBy(Server server) {
        return server.heartbeat().wallMicros() + server.still().toNanos() / 1000;
    }
}
