package dev.decant.server.port;

import dev.decant.cassandra.CassandraStore;
import dev.decant.cassandra.PlacementConfig.Profile;
import dev.decant.cassandra.Schema;
import dev.decant.cassandra.StoreConfig;
import dev.decant.mover.config.Placement;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Where core's placements meet Cassandra's keyspaces. */
public final class PlacementKeyspaces {
    private final ProtocolLoop loop;
    private final CassandraStore store;

    /** Making a schema blocks. The queue is bounded by the room for operators' requests. */
    private final Executor schemas = Executors.newSingleThreadExecutor(new DefaultThreadFactory("schema", true));

    public PlacementKeyspaces(ProtocolLoop loop, CassandraStore store) {
        this.loop = loop;
        this.store = store;
    }

    public List<Placement> configured() {
        StoreConfig config = store.config();
        return config.placements().entrySet().stream()
                .map(it -> new Placement(
                        config.fullName(it.getKey()), it.getValue().profile() == Profile.COLD, false))
                .toList();
    }

    /** Refuses a ring that the configuration does not name. */
    public CompletableFuture<Void> create(Placement placement, List<String> remaining) {
        StoreConfig config = with(placement);
        return CompletableFuture.runAsync(() -> Schema.create(config, placement.ring(), remaining), schemas)
                .handleAsync(
                        (created, failure) -> {
                            if (failure != null) {
                                throw new Unavailable(
                                        "cannot make a keyspace on ring " + placement.ring() + ": "
                                                + failure.getMessage(),
                                        failure);
                            }
                            return null;
                        },
                        loop);
    }

    private StoreConfig with(Placement placement) {
        StoreConfig config = store.config();
        if (!config.rings().containsKey(placement.ring())) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID,
                    "invalid-placement",
                    "name one of the rings %s, or first add the ring to the configuration of every server and mover"
                            .formatted(config.rings().keySet()));
        }
        Profile profile = placement.cold() ? Profile.COLD : Profile.HOT;
        return config.withPlacements(
                Map.of(placement.shortName(), new dev.decant.cassandra.PlacementConfig(placement.ring(), profile)));
    }
}
