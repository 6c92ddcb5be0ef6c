package dev.decant.node;

import dev.decant.node.bulk.WriteHook;
import dev.decant.node.catchup.DiskState;
import dev.decant.node.reads.BoundedQueryHandler;
import java.nio.file.Path;

/** What must be settled before any class of Cassandra loads, since they read their properties once. */
final class StartupProperties {
    private StartupProperties() {}

    static void prepare(NodeConfig config, DiskState disk) {
        configure(config.folder());
        if (disk != DiskState.INTACT) {
            // A torn commit log must not stop the start: whatever it held is about to be pulled.
            System.setProperty("cassandra.commitlog.ignorereplayerrors", "true");
        }
    }

    private static void configure(Path folder) {
        System.setProperty(
                "cassandra.config", folder.resolve("cassandra.yaml").toUri().toString());
        System.setProperty(
                "cassandra-rackdc.properties",
                folder.resolve("cassandra-rackdc.properties").toUri().toString());
        System.setProperty("cassandra.triggers_dir", folder.toString());
        System.setProperty("cassandra.storage_hook", WriteHook.class.getName());
        System.setProperty("cassandra.custom_query_handler_class", BoundedQueryHandler.class.getName());
        // Without it Netty never loads PortGuard.
        System.setProperty("io.netty.bootstrap.extensions", "serviceload");
        System.setProperty("cassandra-foreground", "true");
        System.setProperty("cassandra.start_native_transport", "false");
        // It times only messages, which have seconds. To read the clock every 2 ms costs over 1% of a core.
        System.setProperty("cassandra.approximate_time_precision_ms", "20");
        // Tokens are assigned beforehand and nothing bootstraps, so there is no change of the ring to wait out.
        System.setProperty("cassandra.ring_delay_ms", "0");
        // This would follow the delay to zero, and a peer heard before it has tokens would be dropped for good.
        System.setProperty("cassandra.gossip_quarantine_delay_ms", "60000");
        System.setProperty("cassandra.skip_wait_for_gossip_to_settle", "0");
        System.setProperty("cassandra.allow_unsafe_join", "true");
        // No range ever moves, but Cassandra takes a lost site's nodes for such as do, and would refuse an ALTER
        // KEYSPACE.
        System.setProperty("cassandra.allow_alter_rf_during_range_movement", "true");
        // An emptied node that misses the schema at its first try would otherwise wait a minute for the next.
        System.setProperty("cassandra.schema_pull_interval_ms", "1000");
    }
}
