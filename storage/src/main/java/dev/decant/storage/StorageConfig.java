package dev.decant.storage;

import static java.util.Objects.requireNonNullElse;

import dev.decant.bucket.BucketConfig;
import dev.decant.server.json.Json;
import dev.decant.store.catalog.StoreAccess;
import dev.decant.store.format.NodeRef;
import dev.decant.wire.WireCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file of a storage node. store/README.md lists each field.
 *
 * @param rack empty if none is given
 * @param address {@code HOST:PORT} at which it listens for calls, and at which all other processes reach it
 * @param http {@code HOST:PORT} of {@code /healthz}, {@code /readyz} and {@code /metrics}
 * @param seeds the addresses of a few nodes of its site, which tell it where the catalog is
 * @param cluster the id that {@code decant init} printed, in hex. With it, the node takes no other cluster for its own
 * @param cacheMiB memory outside the heap, for the blocks and the write buffers of all its replicas together
 * @param retired sites from which it takes nothing, whatever its disk remembers
 * @param stopPatience how long it goes on serving after SIGTERM while stopping would cost some shard its quorum
 */
public record StorageConfig(
        String name,
        String site,
        String ring,
        String rack,
        String address,
        String http,
        List<String> seeds,
        @Nullable String cluster,
        String data,
        Duration lease,
        WireCredentials credentials,
        Integer cacheMiB,
        List<String> retired,
        Duration stopPatience,
        Map<String, BucketConfig> buckets) {
    public static final Duration STOP_PATIENCE = Duration.ofMinutes(10);

    private static final String NAME = "[a-zA-Z0-9][a-zA-Z0-9_.-]{0,127}";
    private static final String ADDRESS = ".+:[0-9]{1,5}";
    public static final int LEAST_CACHE_MIB = 32;

    public StorageConfig {
        rack = requireNonNullElse(rack, "");
        buckets = requireNonNullElse(buckets, Map.of());
        require(buckets.values().stream().allMatch(Objects::nonNull), "give each bucket a folder or an endpoint");
        seeds = requireNonNullElse(seeds, List.of());
        retired = requireNonNullElse(retired, List.of());
        lease = requireNonNullElse(lease, Duration.ofSeconds(10));
        stopPatience = requireNonNullElse(stopPatience, STOP_PATIENCE);
        cacheMiB = requireNonNullElse(cacheMiB, 256);
        require(name != null && name.matches(NAME), "give a name that matches " + NAME);
        require(site != null && site.matches(NAME), "give a site that matches " + NAME);
        require(retired.stream().allMatch(it -> it != null && !it.equals(site)), "retired must name other sites");
        require(ring != null, "give the ring");
        require(address != null && address.matches(ADDRESS), "give address as HOST:PORT");
        require(http != null && http.matches(ADDRESS), "give http as HOST:PORT");
        require(seeds.stream().allMatch(it -> it != null && it.matches(ADDRESS)), "give each seed as HOST:PORT");
        require(cluster == null || cluster.matches("[0-9a-fA-F]{1,16}"), "cluster must be at most 16 hex digits");
        require(data != null && !data.isEmpty(), "give data, the folder of the node's replicas");
        require(credentials != null, "give credentials, with the secrets that callers must know");
        require(lease.compareTo(Duration.ofSeconds(1)) >= 0, "lease must be at least 1s");
        require(cacheMiB >= LEAST_CACHE_MIB, "cacheMiB must be at least " + LEAST_CACHE_MIB);
    }

    /** @throws IllegalArgumentException with a message that names the file and what to change */
    public static StorageConfig read(Path file) {
        try {
            return Json.read(Files.readAllBytes(file), StorageConfig.class);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    public NodeRef node() {
        return new NodeRef(name, site, ring, rack, address);
    }

    StoreAccess access() {
        return new StoreAccess(site, seeds, cluster == null ? 0 : Long.parseUnsignedLong(cluster, 16), lease, retired);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
