package dev.decant.protocol.move;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Whether a placement answers in every site. One question serves all the moves toward it for a while. */
final class DestinationProbe {
    private record Probe(long askedAt, CompletableFuture<Void> answer) {}

    private final Ports ports;
    private final ProtocolLimits limits;
    private final Map<String, Probe> probes = new HashMap<>();

    DestinationProbe(Ports ports, ProtocolLimits limits) {
        this.ports = ports;
        this.limits = limits;
    }

    CompletableFuture<Void> answeredLately(Storage target) {
        long now = ports.loop().nanos();
        Probe probe = probes.get(target.placement());
        if (probe == null
                || (probe.answer().isDone()
                        && now - probe.askedAt() > limits.lately().toNanos())) {
            probe = new Probe(now, ask(target));
            probes.put(target.placement(), probe);
        }
        return probe.answer();
    }

    private CompletableFuture<Void> ask(Storage target) {
        return ports.rows().settle(target, new HashRange(0, 1), 1).handle((page, failure) -> {
            if (failure != null) {
                String what = "placement " + target.placement() + " to answer in every site";
                throw new Unavailable(what + " (" + Async.cause(failure).getMessage() + ")");
            }
            return null;
        });
    }
}
