package dev.decant.server;

import static java.util.Objects.requireNonNullElse;

import dev.decant.protocol.port.EventListener;
import dev.decant.store.catalog.StoreAccess;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.port.StoreLimits;
import dev.decant.wire.WireCredentials;
import dev.decant.wire.WireNetwork;
import dev.decant.wire.process.NettyLoop;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a process reaches the storage nodes.
 *
 * @param cluster the id that {@code decant init} printed. With it, the process takes no other cluster for its own
 * @param seeds {@code HOST:PORT} of a few nodes of its site, any of which tells where the catalog is
 * @param retired sites from whose catalog it takes nothing, whatever its own remembers
 */
public record StoreConfig(
        @Nullable String cluster, List<String> seeds, WireCredentials credentials, List<String> retired) {
    public static final String CLUSTER_ID = "[0-9a-fA-F]{16}";

    public StoreConfig {
        retired = requireNonNullElse(retired, List.of());
        Config.require(
                cluster == null || cluster.matches(CLUSTER_ID),
                "cluster must be the 16 digits that decant init printed");
        Config.require(
                seeds != null
                        && !seeds.isEmpty()
                        && seeds.stream().allMatch(it -> it != null && it.matches(Config.ADDRESS)),
                "give the store's seeds, each as HOST:PORT");
        Config.require(credentials != null, "give the store's credentials");
    }

    public StoreConfig withSeeds(List<String> more) {
        return new StoreConfig(
                cluster, Stream.concat(seeds.stream(), more.stream()).distinct().toList(), credentials, retired);
    }

    /** It asks nothing until it is used, and its sockets end with the loop. */
    public StoreClient open(NettyLoop loop, String site, Duration lease, EventListener events) {
        StoreAccess access = new StoreAccess(
                site, seeds, cluster == null ? 0 : HexFormat.fromHexDigitsToLong(cluster), lease, retired);
        return new StoreClient(loop, new WireNetwork(loop, credentials), events, access, StoreLimits.STANDARD);
    }
}
