package dev.decant.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.ServiceProcess;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One process of a local cluster, as {@code cluster.json} lists it. Movers and Cassandra's nodes have no {@code url}. Only
 * storage nodes have a {@code ring} and a {@code dataDir}, and either a {@code rack} or, on Cassandra, {@code cql}.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ClusterProcess(
        String name,
        Role role,
        String site,
        long pid,
        String address,
        @Nullable String url,
        @Nullable String ring,
        @Nullable String rack,
        @Nullable String dataDir,
        @Nullable String cql) {

    public enum Role {
        @JsonProperty("storage")
        STORAGE,
        @JsonProperty("server")
        SERVER,
        @JsonProperty("mover")
        MOVER
    }

    static ClusterProcess storage(Ring ring, Ring.Node node, Path data, boolean isCassandra) {
        return new ClusterProcess(
                node.name(),
                Role.STORAGE,
                node.site(),
                0,
                node.address(),
                isCassandra ? null : "http://" + node.http(),
                ring.name(),
                isCassandra ? null : node.rack(),
                data.toString(),
                isCassandra ? node.cql() : null);
    }

    static ClusterProcess service(ServiceProcess service, boolean secure) {
        boolean server = service.kind() == ServiceProcess.Kind.SERVER;
        return new ClusterProcess(
                service.name(),
                server ? Role.SERVER : Role.MOVER,
                service.site(),
                0,
                service.address(),
                server ? service.url(secure) : null,
                null,
                null,
                null,
                null);
    }

    ClusterProcess withPid(long newPid) {
        return new ClusterProcess(name, role, site, newPid, address, url, ring, rack, dataDir, cql);
    }
}
