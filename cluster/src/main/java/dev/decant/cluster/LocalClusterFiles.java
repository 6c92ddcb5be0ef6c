package dev.decant.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.cluster.faults.FaultHooks;
import dev.decant.cluster.faults.FaultInjectedNode;
import dev.decant.cluster.faults.FaultInjectedService;
import dev.decant.cluster.faults.WanProxy;
import dev.decant.cluster.layout.CredentialRotation;
import dev.decant.cluster.layout.Credentials;
import dev.decant.cluster.layout.LaunchOptions;
import dev.decant.cluster.layout.ProcessFiles;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.ServiceFiles;
import dev.decant.cluster.layout.ServiceProcess;
import dev.decant.cluster.layout.StoreFiles;
import dev.decant.cluster.layout.Topology;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.Unavailable;
import dev.decant.server.Config;
import dev.decant.server.FoundingPlan;
import dev.decant.server.StoreAdmin;
import dev.decant.server.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The files of a local cluster. It starts nothing. */
final class LocalClusterFiles {
    static final String LINK = "link";

    private final ClusterFolder folder;
    private final ClusterShape shape;
    private final HeapSizing sizing;
    private Topology topology;
    private final Path jarFolder;
    private Credentials credentials;

    LocalClusterFiles(ClusterFolder folder, ClusterShape shape, Topology topology, Path jarFolder) throws IOException {
        this.jarFolder = jarFolder;
        this.folder = folder;
        this.shape = shape;
        this.sizing = new HeapSizing(shape, MachineResources.ofThisProcess());
        this.topology = topology;
        this.credentials = Credentials.keptIn(folder.secrets(), shape.secure());
    }

    void write() throws IOException {
        writeProcesses();
        ClusterFile.of(topology, credentials, folder::data)
                .withDelay(shape.delay())
                .write(folder.clusterFile());
    }

    void rotateCredentials() throws IOException {
        CredentialRotation.advance(folder.secrets());
        credentials = Credentials.keptIn(folder.secrets(), shape.secure());
        writeProcesses();
    }

    void writeProcesses() throws IOException {
        writeNodes();
        writeLink(nodes().stream().map(ClusterProcess::address).toList());
        writeServices();
    }

    void writeServices() throws IOException {
        for (ServiceProcess service : topology.services()) {
            writeService(service, Optional.empty());
        }
    }

    void writeService(ServiceProcess service, Optional<JsonNode> oldRings) throws IOException {
        LaunchOptions launch = rigged(service.name(), service.address());
        new ServiceFiles(topology, credentials, service)
                .render(sizing.of(service), launch, FaultInjectedService.class.getName(), oldRings)
                .writeTo(launch.folder());
    }

    List<ClusterProcess> nodes() {
        return topology.rings().stream()
                .flatMap(ring ->
                        ring.nodes().stream().map(it -> ClusterProcess.storage(ring, it, folder.data(it.name()))))
                .toList();
    }

    FoundingPlan plan() {
        return new StoreFiles(topology, credentials).plan();
    }

    /** What {@code decant upgrade} would be given on a real host. */
    Config configOfCommand(String site, JsonNode oldRings) throws IOException {
        ServiceProcess command = new ServiceProcess(ServiceProcess.Kind.MOVER, "upgrade", site, "localhost", 0);
        Path certificates = folder.secrets().resolve(command.name());
        new StoreFiles(topology, credentials)
                .certify(command, new ProcessFiles())
                .writeTo(certificates);
        return Json.read(
                Json.write(
                        new ServiceFiles(topology, credentials, command).config(certificates, Optional.of(oldRings))),
                Config.class);
    }

    /** What {@code decant init} does. The cluster's id then goes into every configuration. */
    void init() {
        String site = topology.sites().get(0);
        ServiceProcess maker = new ServiceProcess(ServiceProcess.Kind.MOVER, "init", site, "localhost", 0);
        StoreFiles store = new StoreFiles(topology, credentials);
        Path certificates = folder.secrets().resolve(maker.name());
        try {
            store.certify(maker, new ProcessFiles()).writeTo(certificates);
            try (StoreAdmin admin = new StoreAdmin(store.accessOf(maker, certificates), site, topology.lease())) {
                String id = admin.found(topology.sites(), store.plan());
                ClusterFile.update(folder.clusterFile(), file -> file.foundedAs(id));
                foundedAs(id);
            }
            writeProcesses();
        } catch (IOException | Unavailable | RequestRefused e) {
            throw new ClusterException("cannot found the cluster, whose logs are in " + folder.root(), e);
        }
    }

    void foundedAs(String id) {
        topology = topology.foundedAs(id);
    }

    void writeNodes() throws IOException {
        for (Ring ring : topology.rings()) {
            for (Ring.Node node : ring.nodes()) {
                LaunchOptions launch = rigged(node.name(), node.address());
                new StoreFiles(topology, credentials)
                        .ofNode(
                                ring,
                                node,
                                folder.data(node.name()),
                                sizing.node(),
                                launch,
                                FaultInjectedNode.class.getName())
                        .writeTo(launch.folder());
            }
        }
    }

    void writeLink(List<String> nodeAddresses) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(folder.switches().toString()));
        arguments.addAll(nodeAddresses);
        LaunchOptions launch = new LaunchOptions(folder.config(LINK), jars(), List.of("-XX:MaxDirectMemorySize=1g"));
        new ProcessFiles()
                .command(sizing.link().options(), launch, WanProxy.class.getName(), arguments)
                .writeTo(launch.folder());
    }

    private LaunchOptions rigged(String name, String address) throws IOException {
        return new LaunchOptions(folder.config(name), jars(), FaultHooks.options(address, folder.switches()));
    }

    private List<Path> jars() throws IOException {
        return ClassPaths.frozen(ClassPaths.ofDecant(), jarFolder);
    }
}
