package dev.decant.store.host;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Handlers;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.call.NodeCalls.Heard;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.NodePorts;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Remembers for the {@link RollCall} how far other nodes' logs have come. Whatever it forgets, what it says stays true. */
final class Witness {
    private static final int MOST_LOGS = 4096;

    private final NodePorts ports;
    private final String name;
    private final Duration keepWithin;

    /** Those that were named last come last. */
    private final Map<Long, Long> reached = new LinkedHashMap<>(16, 0.75f, true);

    private boolean hasNews;
    private boolean isKeeping;

    Witness(NodePorts ports, String name, Duration keepWithin) {
        this.ports = ports;
        this.name = name;
        this.keepWithin = keepWithin;
        ports.disks()
                .witnessed()
                .ifPresent(it -> hear(Tagged.decode(Heard.class, it).reached()));
    }

    void serve(Handlers handlers) {
        handlers.on(NodeCalls.ROLL, (site, roll) -> {
            // It would later seem to know more than the caller has told it.
            if (!roll.witness().equals(name)) {
                throw new Unavailable("it is not node " + roll.witness());
            }
            hasNews |= hear(roll.reached());
            keepSoon();
            return CompletableFuture.completedFuture(heardOf(roll.reached().logs()));
        });
    }

    private boolean hear(LogVector told) {
        boolean isNews = false;
        for (long log : told.logs()) {
            if (told.at(log) > reached.getOrDefault(log, 0L)) {
                reached.put(log, told.at(log));
                isNews = true;
            }
        }
        while (reached.size() > MOST_LOGS) {
            reached.remove(reached.keySet().iterator().next());
        }
        return isNews;
    }

    private Heard heardOf(List<Long> logs) {
        return new Heard(LogVector.of(
                logs.stream().collect(Collectors.toMap(log -> log, log -> reached.getOrDefault(log, 1L)))));
    }

    private void keepSoon() {
        if (hasNews && !isKeeping) {
            hasNews = false;
            isKeeping = true;
            Async.detach(Async.bestEffort(ports.disks().keepWitnessed(Tagged.encode(new Heard(LogVector.of(reached)))))
                    .thenCompose(kept -> Async.sleep(ports.loop(), keepWithin))
                    .thenRun(() -> {
                        isKeeping = false;
                        keepSoon();
                    }));
        }
    }
}
