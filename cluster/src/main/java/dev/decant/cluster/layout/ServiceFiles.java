package dev.decant.cluster.layout;

import dev.decant.server.FoundingPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The configuration of one API server or mover. */
public record ServiceFiles(
        Topology topology,
        Credentials credentials,
        ServiceProcess service,
        boolean admitsFirstToken,
        List<String> revokedTokens) {
    public static final String CONFIG = "config.json";
    public static final String FIRST_TOKEN_FIELD = "bootstrapTokenSha256";

    public ServiceFiles(Topology topology, Credentials credentials, ServiceProcess service) {
        this(topology, credentials, service, true, List.of());
    }

    /** @param main takes {@code server|mover --config FILE} */
    public ProcessFiles render(JvmSize jvm, LaunchOptions launch, String main) throws IOException {
        ProcessFiles files = new ProcessFiles();

        StoreFiles store = new StoreFiles(topology, credentials);
        store.certify(service, files);
        if (isFirstOfItsKindInSite()) {
            files.addJson(FoundingPlan.FILE, store.plan());
        }

        List<String> arguments = List.of(
                service.kind().toString(),
                "--config",
                launch.folder().resolve(CONFIG).toString());
        List<String> options = service.kind() == ServiceProcess.Kind.MOVER ? jvm.options() : jvm.optionsOfServer();
        return files.addJson(CONFIG, config(launch.folder())).command(options, launch, main, arguments);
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
        if (service.kind() == ServiceProcess.Kind.MOVER) {
            config.put("replaceAfter", topology.waits().replaceAfter());
        }
        if (admitsFirstToken) {
            config.put(FIRST_TOKEN_FIELD, Credentials.sha256(credentials.token()));
        }
        if (!revokedTokens.isEmpty()) {
            config.put("revokedTokensSha256", revokedTokens);
        }
        if (credentials.secure()) {
            config.put("tls", Map.of("certificate", identity, "key", identity));
        }
        config.put("allowPlaintext", !credentials.secure());

        config.put("store", new StoreFiles(topology, credentials).accessOf(service, folder));
        topology.addBuckets(service.site(), config);
        return config;
    }
}
