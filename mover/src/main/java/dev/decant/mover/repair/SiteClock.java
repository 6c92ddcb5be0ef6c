package dev.decant.mover.repair;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.lease.ServerRegistry;
import dev.decant.protocol.lease.ServerRegistry.Server;
import dev.decant.protocol.port.Ports;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The time for which a repair may speak. A mover whose clock is ahead would claim writes that are still to come, so it takes
 * a time that half of the clocks in its site have passed too, its own and the servers'. A few that are slow hold nothing back.
 */
final class SiteClock {
    private final Ports ports;
    private final ServerRegistry registry;
    private long passedMicros;

    SiteClock(Ports ports, ProtocolLimits limits) {
        this.ports = ports;
        this.registry = new ServerRegistry(ports, limits);
    }

    /** Never fails: a time that had passed before still has. Zero if none is known. */
    CompletableFuture<Long> passedMicros() {
        return registry.read()
                .thenAccept(servers -> passedMicros = passedByHalf(ports.loop().wallMicros(), clocksOf(servers)))
                .handle((read, failure) -> passedMicros);
    }

    private static long passedByHalf(long own, List<Long> others) {
        List<Long> all = Stream.concat(Stream.of(own), others.stream()).sorted().toList();
        return Math.min(own, all.get(others.size() / 2));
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
