package dev.decant.node;

import java.nio.file.Path;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.service.CassandraDaemon;

/** Stock Cassandra inside this process. No JMX port is named, so none is opened. */
final class Daemon {
    private static final long POLL_MILLIS = 50;

    private final CassandraDaemon cassandra;

    private Daemon(CassandraDaemon cassandra) {
        this.cassandra = cassandra;
    }

    /** Replays the commit log and joins gossip. Clients are not yet served. */
    static Daemon joinRing(NodeConfig config) {
        configure(config.folder());
        CassandraDaemon cassandra = new CassandraDaemon(true);
        cassandra.activate();
        return new Daemon(cassandra);
    }

    /** Cassandra reads these once, as its classes load: nothing may touch one of them earlier. */
    private static void configure(Path folder) {
        System.setProperty(
                "cassandra.config", folder.resolve("cassandra.yaml").toUri().toString());
        System.setProperty(
                "cassandra-rackdc.properties",
                folder.resolve("cassandra-rackdc.properties").toUri().toString());
        System.setProperty("cassandra.triggers_dir", folder.toString());
        System.setProperty("cassandra-foreground", "true");
        System.setProperty("cassandra.start_native_transport", "false");
        // Tokens are assigned beforehand and nothing bootstraps, so there is no change of the ring to wait out.
        System.setProperty("cassandra.ring_delay_ms", "0");
        System.setProperty("cassandra.skip_wait_for_gossip_to_settle", "0");
        System.setProperty("cassandra.allow_unsafe_join", "true");
    }

    void awaitLiveNodes(int count) throws InterruptedException {
        while (Gossiper.instance.getLiveTokenOwners().size() < count) {
            Thread.sleep(POLL_MILLIS);
        }
    }

    void openToClients() {
        cassandra.startNativeTransport();
    }
}
