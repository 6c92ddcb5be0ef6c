package dev.decant.cluster.deploy;

import static java.util.Objects.requireNonNullElse;

import dev.decant.cluster.ClusterException;
import dev.decant.cluster.ClusterFile;
import dev.decant.cluster.ClusterFolder;
import dev.decant.cluster.layout.CredentialRotation;
import dev.decant.cluster.layout.Credentials;
import dev.decant.cluster.layout.LaunchOptions;
import dev.decant.cluster.layout.ProcessFiles;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.ServiceFiles;
import dev.decant.cluster.layout.ServiceProcess;
import dev.decant.cluster.layout.StoreFiles;
import dev.decant.cluster.layout.Template;
import dev.decant.cluster.layout.Topology;
import dev.decant.cluster.layout.WholeFile;
import dev.decant.server.Config;
import dev.decant.server.FoundingPlan;
import dev.decant.storage.StorageMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Writes {@code hosts/HOST/} for every host, {@code secrets/}, {@code rings.json}, {@code services.json} and {@code cluster.json}. */
final class DeploymentWriter {
    private static final String MAIN = "dev.decant.cli.Decant";

    private final TopologyFile file;
    private final TopologyFile.Paths paths;
    private final Topology topology;
    private final Credentials credentials;
    private final boolean admitsFirstToken;
    private final Set<String> revokedTokens = new TreeSet<>();
    private final Path out;
    private final Path revocation;
    private final NodeNames names;
    private final ServiceNames serviceNames;
    private final List<ServiceProcess> leftOut;
    private final Optional<ClusterFile> lastListed;
    private final List<String> addedSites;

    /** For each host's control script: the name, role and port of its processes. */
    private final Map<String, List<String>> processesByHost = new LinkedHashMap<>();

    DeploymentWriter(TopologyFile file, Path out) throws IOException {
        requireThisStore(out);
        this.file = file;
        this.paths = file.paths();

        this.out = out.toAbsolutePath().normalize();
        Optional<ClusterFile> listed =
                Optional.of(out.resolve("cluster.json")).filter(Files::exists).map(ClusterFile::read);
        this.names = new NodeNames(out, listed);
        this.serviceNames = new ServiceNames(out, listed);
        this.topology = file.topology()
                .withProcesses(
                        file.topology().rings().stream().map(names::name).toList(),
                        file.topology().services().stream()
                                .map(serviceNames::name)
                                .toList());
        this.leftOut = serviceNames.leftOut();
        this.lastListed = listed;
        this.addedSites = topology.remainingSites().stream()
                .filter(site -> listed.filter(it -> !it.sites().contains(site)).isPresent())
                .toList();
        listed.ifPresent(this::requireSameCatalogRing);
        listed.ifPresent(this::requireSameCluster);
        Path secrets = this.out.resolve("secrets");
        this.revocation = secrets.resolve("token-revoked");
        boolean wasRevoked = isFirstTokenTakenOut(this.out) || Files.exists(revocation);
        this.admitsFirstToken = requireNonNullElse(file.firstToken(), !wasRevoked);
        boolean isRevoked = wasRevoked || !admitsFirstToken;
        // A revoked token is replaced, so that no later mistake in the topology can bring that very one back.
        this.credentials = Credentials.keptIn(secrets, !file.plaintext(), /* replacesToken= */ isRevoked);
        Path revokedList = secrets.resolve("revoked-tokens");
        if (Files.exists(revokedList)) {
            revokedTokens.addAll(Files.readAllLines(revokedList));
        }
        if (isRevoked && !Files.exists(revocation) && listed.isPresent()) {
            revokedTokens.add(Credentials.sha256(listed.get().token()));
            WholeFile.write(revokedList, String.join("\n", revokedTokens) + "\n");
        }
        if (isRevoked) {
            // The hosts' files show it too, but a render that stops may leave none.
            WholeFile.write(revocation, "");
        }
    }

    private static void requireThisStore(Path out) {
        Path listed = out.resolve("cluster.json");
        if (Files.exists(listed) && ClusterFile.read(listed).predatesTheStore()) {
            throw new ClusterException(out + " was rendered for Cassandra. " + Config.BY_WAY_OF);
        }
    }

    /** By an earlier render, or by hand, which may have left the field with another value. */
    private static boolean isFirstTokenTakenOut(Path out) throws IOException {
        Path hosts = out.resolve("hosts");
        Path listed = out.resolve("cluster.json");
        if (!Files.isDirectory(hosts)) {
            return false;
        }
        String admission = Files.exists(listed)
                ? Credentials.sha256(ClusterFile.read(listed).token())
                : ServiceFiles.FIRST_TOKEN_FIELD;
        try (Stream<Path> configs = Files.find(hosts, 3, (path, is) -> path.endsWith(ServiceFiles.CONFIG))) {
            for (Path config : configs.toList()) {
                if (!Files.readString(config).contains(admission)) {
                    return true;
                }
            }
        }
        return false;
    }

    boolean admitsFirstToken() {
        return admitsFirstToken;
    }

    List<String> advice() {
        List<String> advice = new ArrayList<>(names.advice());
        for (ServiceProcess it : leftOut) {
            boolean wasListed = lastListed.stream()
                    .flatMap(last -> last.processes().stream())
                    .anyMatch(last -> last.name().equals(it.name()));
            if (wasListed
                    && topology.sites().contains(it.site())
                    && !topology.retired().contains(it.site())) {
                advice.add("%s on %s is left out: stop it, as no later change reaches it"
                        .formatted(it.name(), it.address()));
            }
        }
        lastListed.stream()
                .flatMap(last -> last.sites().stream())
                .filter(site -> !topology.sites().contains(site))
                .forEach(site ->
                        advice.add(("site %s is left out, but if it has joined, it counts and moves wait for it:"
                                        + " put it back, or run decant site retire %s")
                                .formatted(site, site)));
        addedSites.forEach(site -> advice.add(adviceOn(site)));
        return advice;
    }

    private String adviceOn(String addedSite) {
        ServiceProcess first = topology.services().stream()
                .filter(it -> it.site().equals(addedSite))
                .findFirst()
                .orElseThrow();
        return "once it runs: decant site add %s --nodes %s"
                .formatted(
                        addedSite,
                        folderOf(first.address()).resolve(first.name()).resolve(FoundingPlan.FILE));
    }

    /** Returns how many hosts there are. */
    int write() throws IOException {
        Path listed = out.resolve("cluster.json");
        if (Files.exists(listed)) {
            ClusterFolder.delete(out.resolve("hosts"));
        }
        // Before the listing is replaced, which in an earlier release's folder is the only record of a ring.
        names.writeTo(out);
        serviceNames.writeTo(out);
        ClusterFile.of(topology, credentials, node -> Path.of(paths.data(), node))
                .write(listed);
        for (Ring ring : topology.rings()) {
            for (Ring.Node node : ring.nodes()) {
                if (!topology.retired().contains(node.site())) {
                    writeNode(ring, node);
                }
            }
        }
        for (ServiceProcess service : topology.services()) {
            writeService(service);
        }
        for (ServiceProcess it : leftOut) {
            List<String> ofItsHost = processesByHost.get(it.address());
            if (ofItsHost != null) {
                ofItsHost.add(it.name() + " " + it.kind() + " " + it.port() + " left-out");
            }
        }
        for (String host : processesByHost.keySet()) {
            writeControl(host);
        }
        CredentialRotation.noteRendered(out.resolve("secrets"));
        if (admitsFirstToken) {
            // Last, so that only a whole render ends a revocation.
            Files.deleteIfExists(revocation);
        }
        return processesByHost.size();
    }

    private void requireSameCluster(ClusterFile earlier) {
        if (earlier.cluster() != null && !topology.cluster().equals(Optional.of(earlier.cluster()))) {
            throw new ClusterException("%s was rendered with cluster: \"%s\". Keep that in the topology"
                    .formatted(out, earlier.cluster()));
        }
    }

    private void requireSameCatalogRing(ClusterFile earlier) {
        if (!earlier.catalogRing().equals(topology.catalogRing())) {
            throw new ClusterException("the catalog was on ring " + earlier.catalogRing() + " when " + out
                    + " was rendered, and nothing carries it to another. Keep catalogRing; or, if it never ran,"
                    + " render into a new folder");
        }
    }

    private void writeNode(Ring ring, Ring.Node node) throws IOException {
        LaunchOptions launch = launch(node.name(), List.of(Path.of(paths.release(), "lib", "*")));
        ProcessFiles files = new StoreFiles(topology, credentials)
                .ofNode(
                        ring,
                        node,
                        Path.of(paths.data(), node.name()),
                        file.sizeOf(ring),
                        launch,
                        StorageMain.class.getName());
        place(files, node.address(), node.name(), "storage", Ring.HTTP_PORT);
    }

    private void writeService(ServiceProcess service) throws IOException {
        LaunchOptions launch = launch(service.name(), List.of(Path.of(paths.release(), "lib", "*")));
        ProcessFiles files = new ServiceFiles(
                        topology, credentials, service, admitsFirstToken, List.copyOf(revokedTokens))
                .render(file.sizeOf(service), launch, MAIN);
        place(files, service.address(), service.name(), service.kind().toString(), service.port());
    }

    private LaunchOptions launch(String process, List<Path> classPath) {
        return new LaunchOptions(Path.of(paths.config(), process), classPath, List.of());
    }

    private void place(ProcessFiles files, String host, String process, String role, int port) throws IOException {
        String unit = new Template("unit.service")
                .with("name", process)
                .with("role", role)
                .with("type", role.equals("storage") ? "notify" : "simple")
                .with("arguments", Path.of(paths.config(), process, ProcessFiles.ARGUMENTS))
                .with("data", paths.data())
                .with("state", paths.state())
                .text();
        files.writeTo(folderOf(host).resolve(process));
        Path units = Files.createDirectories(folderOf(host).resolve("systemd"));
        Files.writeString(units.resolve("decant-" + process + ".service"), unit);
        processesByHost.computeIfAbsent(host, any -> new ArrayList<>()).add(process + " " + role + " " + port);
    }

    private void writeControl(String host) throws IOException {
        String script = new Template("control.sh")
                .with("host", host)
                .with("release", paths.release())
                .with("processes", String.join("\n", processesByHost.get(host)))
                .with("config", paths.config())
                .with("state", paths.state())
                .with("logs", paths.logs())
                .text();
        Path control = Files.writeString(folderOf(host).resolve("control"), script);
        Files.setPosixFilePermissions(control, PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    private Path folderOf(String host) {
        return out.resolve("hosts").resolve(host);
    }
}
