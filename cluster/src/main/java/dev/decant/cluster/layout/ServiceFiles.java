package dev.decant.cluster.layout;

import dev.decant.cassandra.PlacementConfig;
import dev.decant.cassandra.RingConfig;
import dev.decant.cassandra.StoreConfig;
import dev.decant.server.FoundingPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The configuration of one API server or mover. */
public record ServiceFiles(
        Topology topology, Credentials credentials, ServiceProcess service, boolean admitsFirstToken) {
    public static final String CONFIG = "config.json";
    public static final String FIRST_TOKEN_FIELD = "bootstrapTokenSha256";

    private static final int CONTACT_POINTS = 5;

    public ServiceFiles(Topology topology, Credentials credentials, ServiceProcess service) {
        this(topology, credentials, service, true);
    }

    /** @param main takes {@code server|mover --config FILE} */
    public ProcessFiles render(JvmSize jvm, LaunchOptions launch, String main) throws IOException {
        ProcessFiles files = new ProcessFiles();
        if (!topology.isOnCassandra()) {
            StoreFiles store = new StoreFiles(topology, credentials);
            store.certify(service, files);
            if (isFirstOfItsKindInSite()) {
                files.addJson(FoundingPlan.FILE, store.plan());
            }
        } else if (credentials.secure()) {
            credentials.authority().orElseThrow().certifyService(files, service);
        }
        List<String> arguments = List.of(
                service.kind().toString(),
                "--config",
                launch.folder().resolve(CONFIG).toString());
        return files.addJson(CONFIG, config(launch.folder())).command(jvm.options(), launch, main, arguments);
    }

    /** The plan lists every node, which is too much to give to each of hundreds of servers. */
    private boolean isFirstOfItsKindInSite() {
        return topology.services().stream()
                .filter(it -> it.kind() == service.kind() && it.site().equals(service.site()))
                .findFirst()
                .equals(Optional.of(service));
    }

    private Map<String, Object> config(Path folder) {
        String identity = folder.resolve(CertificateAuthority.IDENTITY).toString();
        Map<String, Object> config = new LinkedHashMap<>();
        config.put("name", service.name());
        config.put("site", service.site());
        config.put("sites", topology.sites());
        config.put("lease", topology.lease());
        config.put("listen", service.address() + ":" + service.port());
        if (admitsFirstToken) {
            config.put(FIRST_TOKEN_FIELD, Credentials.sha256(credentials.token()));
        }
        if (credentials.secure()) {
            config.put("tls", Map.of("certificate", identity, "key", identity));
        }
        config.put("allowPlaintext", !credentials.secure());
        if (topology.isOnCassandra()) {
            config.put("bulk", topology.bulk());
            config.put("storage", storage(folder));
        } else {
            config.put("store", new StoreFiles(topology, credentials).accessOf(service, folder));
        }
        return config;
    }

    /** @param folder holds the authority's certificate */
    public StoreConfig storage(Path folder) {
        Map<String, RingConfig> rings = new LinkedHashMap<>();
        topology.rings().forEach(ring -> rings.put(ring.name(), reach(ring, folder)));
        Map<String, PlacementConfig> placements = new LinkedHashMap<>();
        topology.placements().forEach((name, ring) -> placements.put(name, placement(name, ring)));
        return new StoreConfig(service.site(), rings, topology.catalogRing(), placements);
    }

    private PlacementConfig placement(String name, String ring) {
        PlacementConfig.Profile profile =
                topology.coldPlacements().contains(name) ? PlacementConfig.Profile.COLD : PlacementConfig.Profile.HOT;
        return new PlacementConfig(ring, profile);
    }

    private RingConfig reach(Ring ring, Path folder) {
        List<String> nodes = new ArrayList<>();
        ring.nodesIn(service.site()).forEach(node -> nodes.add(node.cql()));
        // Hundreds of servers start at once, and should not all ask the same few nodes.
        Collections.rotate(nodes, service.name().hashCode());
        List<String> contactPoints = nodes.subList(0, Math.min(CONTACT_POINTS, nodes.size()));
        RingConfig.BulkPort bulk = new RingConfig.BulkPort(Ring.BULK_PORT, credentials.storageSecret());
        if (!credentials.secure()) {
            return new RingConfig(contactPoints, null, null, null, bulk);
        }
        RingConfig.Tls tls =
                new RingConfig.Tls(folder.resolve(CertificateAuthority.TRUSTED).toString(), null, null);
        return new RingConfig(contactPoints, "decant", credentials.storageSecret(), tls, bulk);
    }
}
