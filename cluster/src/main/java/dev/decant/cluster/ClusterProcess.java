package dev.decant.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.ServiceProcess;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One process of a local cluster, as {@code cluster.json} lists it. Movers have no {@code url}. Only storage nodes have a
 * {@code ring}, a {@code rack} and a {@code dataDir}, and only those of a release before 0.3.0 have {@code cql}.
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

    static ClusterProcess storage(Ring ring, Ring.Node node, Path data) {
        return new ClusterProcess(
                node.name(),
                Role.STORAGE,
                node.site(),
                0,
                node.address(),
                "http://" + node.http(),
                ring.name(),
                node.rack(),
                data.toString(),
                null);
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
