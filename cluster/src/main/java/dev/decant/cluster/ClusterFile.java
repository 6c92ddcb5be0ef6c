package dev.decant.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.decant.client.TrustedCertificates;
import dev.decant.cluster.layout.Credentials;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.Topology;
import dev.decant.cluster.layout.WholeFile;
import dev.decant.mover.config.Durations;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * {@code cluster.json}, on which outside checkers rely: see cluster/README.md.
 *
 * @param ca the path of the certificate that clients should trust, or null without TLS
 * @param rings the ring of each placement
 * @param store {@code own}, or null if a release before 0.3.0 wrote it
 * @param cluster the id that {@code decant init} gave it, or null
 * @param linkPid the process that stands for the network between sites, or zero
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ClusterFile(
        String token,
        @Nullable String ca,
        List<String> placements,
        List<String> sites,
        @Nullable String delay,
        String lease,
        String catalogRing,
        Map<String, String> rings,
        @Nullable String store,
        @Nullable String cluster,
        long linkPid,
        List<ClusterProcess> processes) {

    private static final ObjectMapper JSON = new ObjectMapper();

    /** No process has a pid yet. */
    public static ClusterFile of(Topology topology, Credentials credentials, Function<String, Path> dataOfNode) {
        List<ClusterProcess> members = new ArrayList<>();
        for (Ring ring : topology.rings()) {
            ring.nodes()
                    .forEach(node -> members.add(ClusterProcess.storage(ring, node, dataOfNode.apply(node.name()))));
        }
        topology.services().forEach(service -> members.add(ClusterProcess.service(service, credentials.secure())));
        return new ClusterFile(
                credentials.token(),
                credentials
                        .authority()
                        .map(authority -> authority.certificateFile().toString())
                        .orElse(null),
                List.copyOf(topology.placements().keySet()),
                topology.remainingSites(),
                null,
                Durations.format(topology.lease()),
                topology.catalogRing(),
                topology.placements(),
                "own",
                topology.cluster().orElse(null),
                0,
                members);
    }

    public static ClusterFile read(Path file) {
        try {
            return JSON.readValue(Files.readAllBytes(file), ClusterFile.class);
        } catch (NoSuchFileException e) {
            throw new ClusterException("there is no cluster in " + file.getParent() + "; `cluster up` starts one");
        } catch (IOException e) {
            throw new ClusterException("cannot read " + file, e);
        }
    }

    /** Commands may run side by side. A file lock keeps out other processes, but not this one's other threads. */
    static synchronized void update(Path file, UnaryOperator<ClusterFile> change) {
        Path lock = file.resolveSibling(".lock");
        try (FileChannel channel = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.lock();
            change.apply(read(file)).write(file);
        } catch (IOException e) {
            throw new ClusterException("cannot update " + file, e);
        }
    }

    public void write(Path file) throws IOException {
        WholeFile.write(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
    }

    /** What a client of this cluster trusts. */
    public Optional<SSLContext> tls() {
        try {
            return ca == null ? Optional.empty() : Optional.of(TrustedCertificates.only(Path.of(ca)));
        } catch (IOException e) {
            throw new ClusterException("cannot read the cluster's certificate", e);
        }
    }

    ClusterProcess process(String name) {
        return processes.stream()
                .filter(member -> member.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new ClusterException("no process is named " + name + "; there are "
                        + String.join(
                                ", ",
                                processes.stream().map(ClusterProcess::name).toList())));
    }

    int siteNumber(String site) {
        if (!sites.contains(site)) {
            throw new ClusterException("no site is named " + site + "; there are " + String.join(", ", sites));
        }
        return sites.indexOf(site);
    }

    ClusterFile withPid(String name, long pid) {
        List<ClusterProcess> changed = processes.stream()
                .map(member -> member.name().equals(name) ? member.withPid(pid) : member)
                .toList();
        return withProcesses(changed);
    }

    /** Whether a release before 0.3.0 wrote it. */
    public boolean predatesTheStore() {
        return store == null;
    }

    ClusterFile foundedAs(String id) {
        return new ClusterFile(
                token, ca, placements, sites, delay, lease, catalogRing, rings, store, id, linkPid, processes);
    }

    ClusterFile withProcesses(List<ClusterProcess> members) {
        return new ClusterFile(
                token, ca, placements, sites, delay, lease, catalogRing, rings, store, cluster, linkPid, members);
    }

    ClusterFile withSite(String site) {
        return new ClusterFile(
                token,
                ca,
                placements,
                Stream.concat(sites.stream(), Stream.of(site)).toList(),
                delay,
                lease,
                catalogRing,
                rings,
                store,
                cluster,
                linkPid,
                processes);
    }

    ClusterFile withLinkPid(long pid) {
        return new ClusterFile(
                token, ca, placements, sites, delay, lease, catalogRing, rings, store, cluster, pid, processes);
    }

    ClusterFile withDelay(Duration roundTrip) {
        String text = roundTrip.isZero() ? "0ms" : Durations.format(roundTrip);
        return new ClusterFile(
                token, ca, placements, sites, text, lease, catalogRing, rings, store, cluster, linkPid, processes);
    }
}
