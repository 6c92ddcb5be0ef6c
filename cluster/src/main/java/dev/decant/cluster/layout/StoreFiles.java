package dev.decant.cluster.layout;

import dev.decant.server.FoundingPlan;
import dev.decant.server.StoreConfig;
import dev.decant.store.format.NodeRef;
import dev.decant.wire.WireCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Each storage node's files, and what the other processes need to reach the nodes. */
public record StoreFiles(Topology topology, Credentials credentials) {
    public static final String NODE_CONFIG = "node.json";

    private static final int SEEDS_PER_SITE = 6;

    /** @param main takes {@code --config FILE} */
    public ProcessFiles ofNode(Ring ring, Ring.Node node, Path data, JvmSize size, LaunchOptions launch, String main)
            throws IOException {
        ProcessFiles files = new ProcessFiles();
        if (credentials.secure()) {
            credentials.authority().orElseThrow().certify(files, node.name(), node.address());
        }
        Map<String, Object> config = new LinkedHashMap<>();
        config.put("name", node.name());
        config.put("site", node.site());
        config.put("ring", ring.name());
        config.put("rack", node.rack());
        config.put("address", node.calls());
        config.put("http", node.http());
        // Those of every site, so that a site that has lost all its disks finds its cluster again.
        config.put(
                "seeds",
                topology.remainingSites().stream()
                        .flatMap(site -> seedsIn(site, node.name()).stream())
                        .toList());
        topology.cluster().ifPresent(id -> config.put("cluster", id));
        config.put("retired", topology.retired());
        config.put("data", data.toString());
        config.put("lease", topology.lease());
        config.put("stopPatience", topology.waits().stopPatience());
        config.put("credentials", credentialsIn(launch.folder()));
        config.put("cacheMiB", size.cacheMiB() == 0 ? size.heapMiB() : size.cacheMiB());
        topology.addBuckets(node.site(), config);
        return files.addJson(NODE_CONFIG, config)
                .command(
                        size.optionsWithSmallStart(),
                        launch,
                        main,
                        List.of("--config", launch.folder().resolve(NODE_CONFIG).toString()));
    }

    /** @param folder holds the process's certificates */
    public StoreConfig accessOf(ServiceProcess service, Path folder) {
        return new StoreConfig(
                topology.cluster().orElse(null),
                seedsIn(service.site(), service.name()),
                credentialsIn(folder),
                topology.retired());
    }

    /** Adds what a server, a mover or a command shows to the nodes. */
    public ProcessFiles certify(ServiceProcess service, ProcessFiles files) throws IOException {
        if (credentials.secure()) {
            credentials.authority().orElseThrow().certify(files, service.name(), service.address());
        }
        return files;
    }

    public FoundingPlan plan() {
        return new FoundingPlan(
                topology.catalogRing(),
                topology.placements().entrySet().stream()
                        .map(it -> new FoundingPlan.Planned(
                                it.getKey(),
                                it.getValue(),
                                topology.coldPlacements().contains(it.getKey()),
                                topology.archives().get(it.getKey())))
                        .toList(),
                topology.rings().stream()
                        .flatMap(ring -> ring.nodes().stream()
                                .filter(it -> !topology.retired().contains(it.site()))
                                .map(it -> new NodeRef(it.name(), it.site(), ring.name(), it.rack(), it.calls())))
                        .toList());
    }

    /** Hundreds of processes start at once, and should not all ask the same few nodes. */
    private List<String> seedsIn(String site, String asker) {
        List<String> seeds = new ArrayList<>();
        topology.rings().stream()
                .filter(ring -> ring.name().equals(topology.catalogRing()))
                .forEach(ring -> ring.nodesIn(site).forEach(node -> seeds.add(node.calls())));
        Collections.rotate(seeds, asker.hashCode());
        return seeds.subList(0, Math.min(SEEDS_PER_SITE, seeds.size()));
    }

    private WireCredentials credentialsIn(Path folder) {
        String identity = folder.resolve(CertificateAuthority.IDENTITY).toString();
        String trusted = folder.resolve(CertificateAuthority.TRUSTED).toString();
        return new WireCredentials(
                credentials.storageSecrets(),
                credentials.secure() ? new WireCredentials.Tls(trusted, identity, identity) : null);
    }
}
