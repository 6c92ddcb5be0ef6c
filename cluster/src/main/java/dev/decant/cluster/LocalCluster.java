package dev.decant.cluster;

import static java.util.Objects.requireNonNull;

import dev.decant.client.DecantClient;
import dev.decant.client.Sites;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.faults.FaultSwitches;
import dev.decant.cluster.faults.LoopbackAddresses;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.ServiceFiles;
import dev.decant.server.Config;
import dev.decant.server.StoreConfig;
import dev.decant.storage.disk.Proofs;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A whole cluster of real processes on this machine, and the faults that can befall it. All of its state is in its
 * folder, so any number of threads and commands may handle it at once. What fails throws {@link ClusterException}.
 */
public final class LocalCluster implements AutoCloseable {

    private final ClusterFolder folder;
    private final ClusterStarter startup;
    private final FaultSwitches switches;
    private final Thread downOnExit = new Thread(this::down);

    /** Null in a process that has only attached. */
    private @Nullable LocalClusterFiles clusterFiles;

    private LocalCluster(ClusterFolder folder) {
        this.folder = folder;
        this.startup = new ClusterStarter(folder);
        this.switches = new FaultSwitches(folder.switches());
    }

    public static LocalCluster up(Path dir, ClusterShape shape) {
        return up(dir, shape, step -> {});
    }

    /** Returns when everything is ready. The cluster ends with this JVM, unless {@link #leaveRunning} is called. */
    public static LocalCluster up(Path dir, ClusterShape shape, Consumer<String> progress) {
        shape.check();
        ClusterFolder folder = new ClusterFolder(dir);
        LocalClusterFiles clusterFiles = writeFiles(folder, shape);
        LocalCluster cluster = new LocalCluster(folder);
        cluster.clusterFiles = clusterFiles;
        Runtime.getRuntime().addShutdownHook(cluster.downOnExit);
        try {
            cluster.startup.found(clusterFiles::init, progress);
            // Only now, as founding takes dozens of round trips.
            cluster.delay(shape.delay());
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    private static LocalClusterFiles writeFiles(ClusterFolder folder, ClusterShape shape) {
        try {
            makeRoom(folder);
            LocalClusterFiles clusterFiles = new LocalClusterFiles(
                    folder,
                    shape,
                    new AddressAssignment(shape, LoopbackAddresses.draw(new SecureRandom()))
                            .topology(shape.bucket().prepare(folder.root())));
            clusterFiles.write();
            return clusterFiles;
        } catch (IOException e) {
            throw new ClusterException("cannot write the cluster's files", e);
        }
    }

    /** A cluster that is down gives way to the new one; one that still runs does not. */
    private static void makeRoom(ClusterFolder folder) throws IOException {
        if (Files.exists(folder.clusterFile())
                && ClusterFile.read(folder.clusterFile()).predatesTheStore()) {
            throw earlierRelease(folder.root());
        }
        if (Files.exists(folder.clusterFile())
                && attach(folder.root()).children().stream().anyMatch(ChildProcess::isRunning)) {
            throw new ClusterException("a cluster is running in " + folder.root() + "; `cluster down` ends it");
        }
        if (Files.exists(folder.switches())) {
            folder.clear();
        }
        folder.create();
    }

    static ClusterException earlierRelease(Path dir) {
        return new ClusterException("the cluster in " + dir + " is on Cassandra. " + Config.BY_WAY_OF);
    }

    public static LocalCluster attach(Path dir) {
        ClusterFolder folder = new ClusterFolder(dir);
        ClusterFile.read(folder.clusterFile());
        if (Files.isDirectory(dir.resolve("hosts")) && Files.exists(dir.resolve("rings.json"))) {
            throw new ClusterException(
                    dir + " was rendered for real hosts, and is no local cluster: use each host's control script");
        }
        return new LocalCluster(folder);
    }

    public void leaveRunning() {
        Runtime.getRuntime().removeShutdownHook(downOnExit);
    }

    /** Kills every process, paused ones too. The logs and data stay. */
    public void down() {
        startup.abandon();
        if (Files.exists(folder.clusterFile())) {
            List<ChildProcess> children = children();
            children.forEach(ChildProcess::kill);
            children.forEach(startup::kill);
            processes(Role.STORAGE).forEach(node -> Proofs.drop(folder.data(node.name())));
        }
    }

    @Override
    public void close() {
        down();
        leaveRunning();
    }

    /** What {@code cluster.json} says now. */
    public ClusterFile file() {
        return ClusterFile.read(folder.clusterFile());
    }

    public Path dir() {
        return folder.root();
    }

    public String token() {
        return file().token();
    }

    public List<String> sites() {
        return file().sites();
    }

    public List<ClusterProcess> processes() {
        return file().processes();
    }

    public List<ClusterProcess> processes(Role role) {
        return processes().stream().filter(member -> member.role() == role).toList();
    }

    public List<ClusterProcess> processes(Role role, String site) {
        file().siteNumber(site);
        return processes(role).stream()
                .filter(member -> member.site().equals(site))
                .toList();
    }

    public ClusterProcess process(String name) {
        return file().process(name);
    }

    public Path log(String name) {
        return folder.log(name);
    }

    public boolean isRunning(String name) {
        return child(name).isRunning();
    }

    public boolean isReady(String name) {
        return startup.isReady(process(name));
    }

    /** How the first server of a site reaches the storage nodes. */
    public StoreConfig store(String site) {
        return configOf(site).store();
    }

    private Config configOf(String site) {
        return Config.read(
                folder.config(processes(Role.SERVER, site).get(0).name()).resolve(ServiceFiles.CONFIG));
    }

    /** Takes one step of a rotation, which each process follows at its next start. Only for a cluster that this process brought up. */
    public void rotateCredentials() {
        try {
            requireNonNull(clusterFiles).rotateCredentials();
            startup.readAuthorities();
        } catch (IOException e) {
            throw new ClusterException("cannot write the cluster's files", e);
        }
    }

    /** Talks to the servers of one site. */
    public DecantClient client(String site) {
        return client(processes(Role.SERVER, site));
    }

    public DecantClient client(List<ClusterProcess> servers) {
        List<URI> urls =
                servers.stream().map(server -> URI.create(server.url())).toList();
        DecantClient.Builder client = DecantClient.builder().servers(urls).token(token());
        file().tls().ifPresent(client::tls);
        return client.build();
    }

    /** Starts a process that has died, on whatever its data folder holds, and does not wait for it. */
    public void start(String name) {
        startup.launch(name);
    }

    /** Starts an empty storage node, and gives its name once it takes calls. The cluster does not know of it yet. */
    public String startNode(String site, String ring, Optional<String> rack) {
        if (file().predatesTheStore()) {
            throw earlierRelease(dir());
        }
        List<ClusterProcess> all = new ArrayList<>();
        ClusterFile.update(folder.clusterFile(), file -> {
            ClusterFile grown = new AddedNode(folder, site, ring, rack, List.of()).addTo(file);
            all.addAll(grown.processes());
            return grown;
        });
        String name = all.get(all.size() - 1).name();
        start(name);
        startup.awaitCalls(process(name));
        return name;
    }

    /** Starts an empty storage node and adds it. It takes its replicas in the background. */
    public String addNode(String site, String ring, Optional<String> rack) {
        ClusterProcess server = Stream.concat(processes(Role.SERVER, site).stream(), processes(Role.SERVER).stream())
                .filter(it -> isRunning(it.name()) && hasCatalog(it))
                .findFirst()
                .orElseThrow(() -> new ClusterException("no API server can reach its catalog"));
        ClusterProcess node = process(startNode(site, ring, rack));
        client(List.of(server))
                .machines()
                .add(node.name(), site, ring, node.address() + ":" + Ring.INTERNODE_PORT, node.rack())
                .execute();
        return node.name();
    }

    /** Starts a site like the first that serves, and returns once its nodes take calls. The cluster does not know of it yet. */
    public void startSite(String site) {
        if (file().predatesTheStore()) {
            throw earlierRelease(dir());
        }
        ClusterProcess model = readyServerOutside(site);
        List<String> retired = client(List.of(model)).sites().execute().sites().stream()
                .filter(it -> it.state().equals("retired") || it.state().equals("retiring"))
                .map(Sites.Member::name)
                .toList();
        // A command that failed half way can be given again.
        ClusterFile.update(
                folder.clusterFile(),
                file -> file.sites().contains(site)
                        ? file
                        : new AddedSite(folder, site, model.site(), retired).addTo(file));
        processes().stream()
                .filter(it -> it.site().equals(site) && it.pid() == 0)
                .forEach(it -> start(it.name()));
        processes(Role.STORAGE, site).forEach(startup::awaitCalls);
    }

    /** Starts a site, unless that has been done, and adds it. It joins in the background. */
    public void addSite(String site) {
        startSite(site);
        List<Sites.FirstNode> nodes = processes(Role.STORAGE, site).stream()
                .map(it -> new Sites.FirstNode(
                        it.name(), requireNonNull(it.ring()), it.address() + ":" + Ring.INTERNODE_PORT, it.rack()))
                .toList();
        client(List.of(readyServerOutside(site))).addSite(site, nodes).execute();
    }

    private ClusterProcess readyServerOutside(String site) {
        return processes(Role.SERVER).stream()
                .filter(it -> !it.site().equals(site) && isReady(it.name()))
                .findFirst()
                .orElseThrow(() -> new ClusterException("no API server of another site is ready"));
    }

    /** A server stays ready for a lease after its catalog has lost its quorum. */
    private boolean hasCatalog(ClusterProcess server) {
        return client(List.of(server))
                .sites()
                .async()
                .handle((sites, failure) -> failure == null)
                .join();
    }

    /** Until a storage node has caught up and votes, or a server or mover says that it is ready. */
    public void awaitReady(String name) {
        startup.awaitReady(process(name));
    }

    /** Like {@link #awaitReady}, but returns after so long in any case. */
    public void awaitReadyFor(Duration atMost, String name) {
        startup.awaitReadyFor(atMost, process(name));
    }

    /** SIGKILL. Returns when the process has gone. */
    public void kill(String name) {
        startup.kill(child(name));
    }

    /** SIGTERM. Returns when the process has gone. */
    public void terminate(String name) {
        ChildProcess child = child(name);
        child.signal("TERM");
        startup.awaitGone(child);
    }

    public void pause(String name) {
        child(name).signal("STOP");
    }

    public void resume(String name) {
        child(name).signal("CONT");
    }

    /** A dead process loses all that was only in its machine's memory, as in a reboot. */
    public void loseMemory(String name) {
        if (isRunning(name)) {
            throw new ClusterException(name + " is still running");
        }
        startup.awaitGone(child(name));
        Proofs.drop(folder.data(name));
    }

    /** Deletes all that a dead storage node has on its disk. */
    public void emptyDisk(String name) {
        if (isRunning(name)) {
            throw new ClusterException(name + " is still running");
        }
        ClusterFolder.delete(folder.data(name));
    }

    /** Sets how far a process's wall clock is from the true time. It lasts through restarts and heals. */
    public void skew(String name, Duration offset) {
        switches.skew(LoopbackAddresses.process(process(name).address()), offset);
    }

    /** That server or mover and the storage nodes no longer hear each other. Clients still reach it. */
    public void isolate(String name) {
        switches.isolate(serverOrMover(name));
    }

    /** That site and the others no longer hear each other. */
    public void cut(String site) {
        file().siteNumber(site);
        for (String other : sites()) {
            cutOneWay(site, other);
            cutOneWay(other, site);
        }
    }

    /** What {@code from} sends no longer reaches {@code to}. */
    public void cutOneWay(String from, String to) {
        ClusterFile file = file();
        switches.cut(file.siteNumber(from), file.siteNumber(to));
    }

    /**
     * All that this ring sends between sites arrives so much later. Other rings are not held up. Zero lets through at
     * once what is held.
     */
    public void lag(String ring, Duration oneWay) {
        if (oneWay.isNegative()) {
            throw new ClusterException("a lag cannot be negative");
        }
        List<String> rings = processes(Role.STORAGE).stream()
                .map(ClusterProcess::ring)
                .distinct()
                .toList();
        if (!rings.contains(ring)) {
            throw new ClusterException("there is no ring " + ring + "; the rings are " + String.join(", ", rings));
        }
        processes(Role.STORAGE).stream()
                .filter(node -> ring.equals(node.ring()))
                .forEach(node -> switches.lag(LoopbackAddresses.process(node.address()), oneWay));
    }

    /** What a cut or a lag holds at this moment never arrives, and its connections end. */
    public void loseWhatIsHeld() {
        switches.loseWhatIsHeld();
    }

    /** All that {@link #loseWhatIsHeld} has dropped so far. A link takes a moment to do so. */
    public long lostBytes() {
        return switches.lostBytes();
    }

    /** Ends every cut, isolation and lag. */
    public void heal() {
        switches.heal();
    }

    /** Sets the round trip between sites, also for the bytes that are under way. */
    public void delay(Duration roundTrip) {
        ClusterShape.checkDelay(roundTrip);
        switches.delay(roundTrip);
        ClusterFile.update(folder.clusterFile(), file -> file.withDelay(roundTrip));
    }

    /** All that has crossed between sites since the cluster started, in either direction. */
    public long crossSiteBytes() {
        int sites = sites().size();
        long bytes = 0;
        for (int from = 0; from < sites; from++) {
            for (int to = 0; to < sites; to++) {
                bytes += switches.bytes(from, to);
            }
        }
        return bytes;
    }

    /** User and system time of the process's current run; zero if it is dead. */
    public Duration cpuTime(String name) {
        return child(name).cpuTime();
    }

    /** What it has cost to stand in for the network between sites. */
    public Duration linkCpuTime() {
        return link().cpuTime();
    }

    private int serverOrMover(String name) {
        ClusterProcess member = process(name);
        if (member.role() == Role.STORAGE) {
            throw new ClusterException(name + " is a storage node; name an API server or a mover");
        }
        return LoopbackAddresses.process(member.address());
    }

    private ChildProcess child(String name) {
        return new ChildProcess(folder, name, process(name).pid());
    }

    private ChildProcess link() {
        return new ChildProcess(folder, LocalClusterFiles.LINK, file().linkPid());
    }

    private List<ChildProcess> children() {
        List<ChildProcess> children = new ArrayList<>(List.of(link()));
        processes().forEach(member -> children.add(new ChildProcess(folder, member.name(), member.pid())));
        return children;
    }
}
