package dev.decant.cluster;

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
import dev.decant.server.Rehearsal;
import dev.decant.server.StoreAdmin;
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
    private Credentials credentials;

    LocalClusterFiles(ClusterFolder folder, ClusterShape shape, Topology topology) throws IOException {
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

    private void writeProcesses() throws IOException {
        writeNodes();
        writeLink(nodes().stream().map(ClusterProcess::address).toList());
        writeServices();
    }

    private void writeServices() throws IOException {
        for (ServiceProcess service : topology.services()) {
            LaunchOptions launch = rigged(service.name(), service.address());
            new ServiceFiles(topology, credentials, service)
                    .render(sizing.of(service), launch, FaultInjectedService.class.getName())
                    .writeTo(launch.folder());
        }
    }

    private List<ClusterProcess> nodes() {
        return topology.rings().stream()
                .flatMap(ring ->
                        ring.nodes().stream().map(it -> ClusterProcess.storage(ring, it, folder.data(it.name()))))
                .toList();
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
                topology = topology.foundedAs(id);
            }
            writeProcesses();
        } catch (IOException | Unavailable | RequestRefused e) {
            throw new ClusterException("cannot found the cluster, whose logs are in " + folder.root(), e);
        }
    }

    private void writeNodes() throws IOException {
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

    private void writeLink(List<String> nodeAddresses) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(folder.switches().toString()));
        arguments.addAll(nodeAddresses);
        LaunchOptions launch = launch(LINK, List.of("-XX:MaxDirectMemorySize=1g"));
        new ProcessFiles()
                .command(sizing.link().options(), launch, WanProxy.class.getName(), arguments)
                .writeTo(launch.folder());
    }

    private LaunchOptions rigged(String name, String address) throws IOException {
        List<String> options = new ArrayList<>(FaultHooks.options(address, folder.switches()));
        options.add("-D" + Rehearsal.PROPERTY + "=false");
        return launch(name, options);
    }

    private LaunchOptions launch(String name, List<String> options) throws IOException {
        Optional<ClassArchive> archive = ClassArchive.ofThisProcess();
        if (archive.isEmpty()) {
            return new LaunchOptions(
                    folder.config(name), ClassPaths.frozen(ClassPaths.ofDecant(), folder.jars()), options);
        }
        List<String> all = new ArrayList<>(options);
        all.add(archive.get().option());
        return new LaunchOptions(folder.config(name), archive.get().classPath(), all);
    }
}
