package dev.decant.mover.repair;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.changes.PassedTime;
import dev.decant.protocol.lease.HeartbeatTable;
import dev.decant.protocol.lease.ServerRegistry;
import dev.decant.protocol.lease.ServerRegistry.Server;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The time for which a repair may speak. A mover whose clock is ahead would claim writes that are still to come, so it takes
 * a time that its own clock has passed, and in every site half of the clocks: the servers' and one mover's. A few that are slow
 * hold nothing back. A whole site that is slow does, but so does its own part of the agreement.
 */
public final class SiteClock {
    /** By site, its {@link Reading}. */
    static final MetadataPartition PARTITION = MetadataPartition.everywhere("site-clocks");

    /**
     * One row, so whichever of two writers wins, the next finds any setback that it lacks.
     *
     * @param micros a time that half of a site's clocks have passed
     * @param setbackMicros how far they have been set back in all
     */
    private record Reading(long micros, long setbackMicros) {
        static final Reading NONE = new Reading(0, 0);

        static Reading of(MetadataRow row) {
            return RecordCodec.read(
                    row.value(),
                    in -> new Reading(
                            in.number(), in.optional(RecordCodec.In::number).orElse(0L)));
        }

        static Reading of(HeartbeatTable.Seen site) {
            Reading written = of(site.row());
            return new Reading(written.micros + site.still().toNanos() / 1000, written.setbackMicros);
        }

        /** A step back by less than a row's age is none: the clocks that count may have changed. */
        Reading next(long nowMicros, long ageMicros) {
            long back = micros - nowMicros;
            return new Reading(nowMicros, setbackMicros + (back > ageMicros ? back + ageMicros : 0));
        }

        byte[] toBytes() {
            return RecordCodec.out()
                    .number(micros)
                    .optional(Optional.of(setbackMicros).filter(it -> it > 0), RecordCodec.Out::number)
                    .seal();
        }
    }

    private final Ports ports;
    private final Settings settings;
    private final ServerRegistry registry;
    private final HeartbeatTable sites;
    private final SetbackDetector setbacks;
    private PassedTime lastPassed = PassedTime.UNKNOWN;
    private long ownStamp;

    public SiteClock(Ports ports, Settings settings) {
        this.ports = ports;
        this.settings = settings;
        this.registry = new ServerRegistry(ports, settings.limits());
        this.sites = new HeartbeatTable(ports, settings.limits(), PARTITION);
        this.setbacks = new SetbackDetector(ports.loop(), ageMicros(settings.limits()));
    }

    /** Never fails: a time that had passed before still has. */
    CompletableFuture<PassedTime> passed() {
        return passedHere()
                .thenAcceptBoth(
                        sites.read(),
                        (here, all) ->
                                lastPassed = bounded(Math.min(here, ports.loop().wallMicros()), all))
                .handle((read, failure) -> lastPassed);
    }

    /**
     * The latest time that a repair could give now. None gives a later one than this site publishes, and the server's own clock
     * speaks for that should the site's movers be down. Its setbacks include any that the row may yet lack.
     */
    CompletableFuture<PassedTime> latest() {
        long began = ports.loop().nanos();
        return MetadataReads.line(ports, PARTITION, settings.site()).thenApply(row -> {
            Reading last = row.map(Reading::of).orElse(Reading.NONE);
            long lacking = setbacks.lacking(last.micros() + last.setbackMicros(), began);
            return new PassedTime(
                    Math.max(
                            last.micros() + ageMicros(settings.limits()),
                            ports.loop().wallMicros()),
                    Collections.singletonMap(settings.site(), last.setbackMicros() + lacking));
        });
    }

    /** How old a site's row gets while its movers run. */
    static long ageMicros(Limits limits) {
        return 2 * limits.lately().toNanos() / 1000;
    }

    /** A mover's part. The owner tells the other sites. */
    CompletableFuture<Void> watch(boolean isOwner) {
        long began = ports.loop().nanos();
        return MetadataReads.line(ports, PARTITION, settings.site()).thenCompose(row -> {
            long stamp = row.map(MetadataRow::stamp).orElse(0L);
            Reading last = row.map(Reading::of).orElse(Reading.NONE);
            Supplier<CompletableFuture<Void>> tell =
                    () -> isOwner ? passedHere().thenCompose(passed -> publish(stamp + 1, last, passed)) : Async.done();
            return row.flatMap(it -> noteSetback(it, began)).orElseGet(tell);
        });
    }

    /** A server's part. */
    public CompletableFuture<Void> watchAsServer() {
        long began = ports.loop().nanos();
        return sites.read()
                .thenCompose(all -> all.stream()
                        .filter(it -> it.row().key().equals(settings.site()))
                        .findFirst()
                        .map(last -> noteSetback(last.row(), began).orElseGet(() -> publishIfNoMoverDoes(last)))
                        .orElse(Async.done()));
    }

    /** Empty if the row lacks none. The write skips a stamp, or it could lose every tie with the row's usual writer. */
    private Optional<CompletableFuture<Void>> noteSetback(MetadataRow row, long readNanos) {
        Reading last = Reading.of(row);
        long more = setbacks.toNote(row.stamp(), last.micros(), last.setbackMicros(), readNanos);
        if (more == 0) {
            return Optional.empty();
        }
        Reading noted = new Reading(last.micros(), last.setbackMicros() + more);
        return Optional.of(sites.write(settings.site(), row.stamp() + 2, noted.toBytes()));
    }

    /** Once the site's row stands still a server writes it, until somebody else does again. */
    private CompletableFuture<Void> publishIfNoMoverDoes(HeartbeatTable.Seen last) {
        if (last.row().stamp() != ownStamp && last.still().toNanos() / 1000 <= ageMicros(settings.limits())) {
            return Async.done();
        }
        return passedByServers().thenCompose(passed -> {
            ownStamp = last.row().stamp() + 1;
            return publish(ownStamp, Reading.of(last.row()), passed);
        });
    }

    private CompletableFuture<Void> publish(long stamp, Reading last, long micros) {
        return sites.write(
                settings.site(),
                stamp,
                last.next(micros, ageMicros(settings.limits())).toBytes());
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

    /**
     * Also by this site's own row, since a time follows only the setbacks of the rows that bound it. The clocks of a site that is
     * cut off go on. One that has never told its time runs an older version, and bounds nothing.
     */
    private PassedTime bounded(long mostMicros, List<HeartbeatTable.Seen> all) {
        long micros = mostMicros;
        Map<String, Long> setbacks = new TreeMap<>();
        for (HeartbeatTable.Seen site : all) {
            if (settings.sites().contains(site.row().key())) {
                Reading reading = Reading.of(site);
                micros = Math.min(micros, reading.micros());
                setbacks.put(site.row().key(), reading.setbackMicros());
            }
        }
        return new PassedTime(micros, setbacks);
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

    private static long passedBy(Server server) {
        return server.heartbeat().wallMicros() + server.still().toNanos() / 1000;
    }
}
