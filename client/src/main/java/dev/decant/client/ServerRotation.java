package dev.decant.client;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Takes the servers in turn, and lets one that has failed rest for a while. */
final class ServerRotation {
    private static final long REST_NANOS = Duration.ofSeconds(5).toNanos();

    private final List<URI> servers;
    private final Map<URI, Long> restingUntil = new HashMap<>();
    private int turn;

    ServerRotation(List<URI> servers) {
        this.servers = servers;
        this.turn = ThreadLocalRandom.current().nextInt(servers.size());
    }

    /** The next server that is not resting; if all are, simply the next. */
    synchronized URI next() {
        long now = System.nanoTime();
        for (int skipped = 0; skipped < servers.size(); skipped++) {
            URI server = advance();
            Long until = restingUntil.get(server);
            if (until == null) {
                return server;
            }
            if (now - until >= 0) {
                // One call finds out whether it is back. The rest must not all hang on it meanwhile.
                restingUntil.put(server, now + REST_NANOS);
                return server;
            }
        }
        return advance();
    }

    synchronized void failed(URI server) {
        restingUntil.put(server, System.nanoTime() + REST_NANOS);
    }

    synchronized void answered(URI server) {
        restingUntil.remove(server);
    }

    private URI advance() {
        turn = (turn + 1) % servers.size();
        return servers.get(turn);
    }
}
