package dev.decant.cluster;

import dev.decant.cluster.faults.FaultHooks;
import dev.decant.cluster.faults.FaultInjectedNode;
import dev.decant.cluster.faults.LoopbackAddresses;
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
import dev.decant.server.StoreAdmin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The files of a local cluster. It starts nothing. */
final class LocalClusterFiles {
    static final String LINK = "link";

    private final ClusterFolder folder;
    private final ClusterShape shape;
    private final HeapSizing sizing;
    private Topology topology;
    private final Path jarFolder;
    private Credentials credentials;

    LocalClusterFiles(ClusterFolder folder, ClusterShape shape, LoopbackAddresses addresses, Path jarFolder)
            throws IOException {
        this.jarFolder = jarFolder;
        this.folder = folder;
        this.shape = shape;
        this.sizing = new HeapSizing(shape, MachineResources.ofThisProcess());
        this.topology = new AddressAssignment(shape, addresses).topology();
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
        List<Path> jars = ClassPaths.frozen(ClassPaths.ofDecant(), jarFolder);
        writeNodes(jars);
        writeLink(jars);
        for (ServiceProcess service : topology.services()) {
            LaunchOptions launch = rigged(service.name(), service.address(), jars);
            new ServiceFiles(topology, credentials, service)
                    .render(sizing.of(service), launch, "dev.decant.cluster.faults.FaultInjectedService")
                    .writeTo(launch.folder());
        }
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

    private void writeNodes(List<Path> jars) throws IOException {
        for (Ring ring : topology.rings()) {
            for (Ring.Node node : ring.nodes()) {
                LaunchOptions launch = rigged(node.name(), node.address(), jars);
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

    private void writeLink(List<Path> jars) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(folder.switches().toString()));
        topology.rings().forEach(ring -> ring.nodes().forEach(node -> arguments.add(node.address())));
        LaunchOptions launch = new LaunchOptions(folder.config(LINK), jars, List.of("-XX:MaxDirectMemorySize=1g"));
        new ProcessFiles()
                .command(sizing.link().options(), launch, WanProxy.class.getName(), arguments)
                .writeTo(launch.folder());
    }

    private LaunchOptions rigged(String name, String address, List<Path> classPath) {
        return new LaunchOptions(folder.config(name), classPath, FaultHooks.options(address, folder.switches()));
    }
}
