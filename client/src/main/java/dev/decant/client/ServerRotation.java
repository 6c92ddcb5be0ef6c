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
    private final ServerHints hints;
    private final Map<URI, Long> restingUntil = new HashMap<>();
    private int turn;

    ServerRotation(List<URI> servers) {
        this.servers = servers;
        this.hints = new ServerHints(servers);
        this.turn = ThreadLocalRandom.current().nextInt(servers.size());
    }

    /** The next server that is not resting; if all are, simply the next. */
    synchronized URI next() {
        for (int skipped = 0; skipped < servers.size(); skipped++) {
            URI server = advance();
            if (takes(server)) {
                return server;
            }
        }
        return advance();
    }

    /** The first of these that is not resting, or else the next. */
    synchronized URI nextOf(List<URI> preferred) {
        for (URI server : preferred) {
            if (takes(server)) {
                return server;
            }
        }
        return next();
    }

    private boolean takes(URI server) {
        Long until = restingUntil.get(server);
        if (until != null && System.nanoTime() - until >= 0) {
            // One call finds out whether it is back. The rest must not all hang on it meanwhile.
            failed(server);
            return true;
        }
        return until == null;
    }

    ServerHints hints() {
        return hints;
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
