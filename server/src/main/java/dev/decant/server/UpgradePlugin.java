package dev.decant.server;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.mover.config.Settings;
import dev.decant.operations.role.MoverPlugin;
import dev.decant.protocol.port.Ports;
import dev.decant.store.catalog.StoreClient;
import dev.decant.wire.process.NettyLoop;
import java.util.ServiceLoader;

/** What a server or a mover loads if its configuration still names rings of Cassandra. */
public interface UpgradePlugin {
    /** One process's use of those rings. */
    interface Attachment {
        /** For all that serves clients. */
        Ports ports();

        MoverPlugin mover(Settings settings);
    }

    /**
     * @param storage the field of that name in the configuration
     * @throws IllegalArgumentException if that cannot be used
     */
    Attachment attach(JsonNode storage, NettyLoop loop, StoreClient store, Ports ports, UpgradeWatch watch);

    static UpgradePlugin load() {
        return ServiceLoader.load(UpgradePlugin.class)
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("\"storage\" needs decant-upgrade's jar on the class path"));
    }
}
