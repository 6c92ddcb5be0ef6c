package dev.decant.sim.nodes;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import dev.decant.mover.config.Placement;
import dev.decant.operations.role.ClusterFounder;
import dev.decant.operations.role.StorePorts;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.level.Release;
import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.WakeupChannel;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.machine.EventQueue;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.machine.Trace;
import dev.decant.sim.store.Backend;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.Lines;
import dev.decant.store.catalog.StoreAccess;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Standing;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Network;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The real nodes of all sites, and the network between them. */
public final class SimulatedStore extends Backend {
    /**
     * @param rings how many nodes each has in a site. Beside the catalog's, each has a placement of its name
     * @param release the one that all machines begin with
     */
    public record Shape(Map<String, Integer> rings, Duration lease, StoreLimits limits, Release release) {
        public Shape(Map<String, Integer> rings, Duration lease, StoreLimits limits) {
            this(rings, lease, limits, Release.THIS);
        }

        public Shape {
            rings = new TreeMap<>(rings);
        }

        public static Shape of(int nodes, StoreLimits limits) {
            return new Shape(Map.of(CATALOG, nodes, "hot", nodes, "cold", nodes), ofSeconds(10), limits);
        }

        public List<String> placements() {
            return rings.keySet().stream().filter(ring -> !ring.equals(CATALOG)).toList();
        }
    }

    /** What one server or mover has of the store. */
    public record Connection(StoreClient client, Ports ports) {}

    private final List<String> sites;
    private final Shape shape;
    private final SimulatedNetwork network;
    private final Trios trios = new Trios(this);
    private final Guests guests = new Guests(this);
    private final StoreOperator operator = new StoreOperator(this);
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final Set<Storage> storages = new LinkedHashSet<>();
    private final Set<String> fenced = new HashSet<>();
    private final Set<Charter.Fence> fences = new LinkedHashSet<>();
    private final Function<Machine, EventListener> events;
    private long aheadMicros;
    private final Releases releases;
    private Release founding;

    /** The last site, if the cluster is founded without it. */
    private int latecomer = -1;

    /** What the configuration of its nodes names as retired. */
    private final Set<String> retiredForLatecomer = new TreeSet<>();

    private final SimulatedBucket bucket;
    private boolean hasLatecomerJoined;
    private boolean hasArchive;

    public SimulatedStore(
            EventQueue timeline,
            SeededRandom random,
            Trace trace,
            List<String> sites,
            Shape shape,
            Function<Machine, EventListener> events) {
        super(timeline, random, trace, sites.size());
        this.sites = sites;
        this.shape = shape;
        this.events = events;
        bucket = new SimulatedBucket(timeline, random);
        releases = new Releases(shape.release());
        founding = shape.release();
        network = new SimulatedNetwork(this, sites.size());
        onWrite(call -> call.facts(Fact.Reached.class)
                .forEach(step -> step.order().target().ifPresent(storages::add)));
        for (String site : sites) {
            shape.rings().forEach((ring, count) -> IntStream.range(0, count).forEach(it -> addNode(site, ring)));
        }
    }

    /** Before {@link #found}. The last site's machines run, but it has to be added. */
    public void leaveOutLastSite() {
        latecomer = sites.size() - 1;
    }

    /** Before {@link #found}. The cluster begins as one that release 0.6.0 has made. */
    public void foundAtOldLevel() {
        foundAs(Release.UNTOLD);
    }

    public void foundAs(Release release) {
        founding = release;
    }

    /** Likewise, as one of a release that knows that level. */
    public void foundAtLevel(int level) {
        founding = new Release("earlier", level);
    }

    /** Before {@link #found}. The placement {@code cold} is an archive. */
    public void archiveCold() {
        hasArchive = true;
    }

    public boolean hasArchive() {
        return hasArchive;
    }

    public List<String> founders() {
        return latecomer < 0 ? sites : sites.subList(0, latecomer);
    }

    /** Whether the site was left out, and has not said yet that it is active. */
    public boolean isOutside(int site) {
        return site == latecomer && !hasLatecomerJoined;
    }

    /** Whether the site was left out, and no disk of the catalog has its part of the charter, so that its nodes can find no cluster. */
    public boolean isInNoCharter(int site) {
        return site == latecomer
                && IntStream.range(0, sites.size())
                        .boxed()
                        .flatMap(it -> visible(it, MetadataPartition.everywhere("fences")).stream())
                        .noneMatch(line -> line.key().equals("+" + sites.get(site)));
    }

    /** As the runbook has it, the new site's nodes get files that name the sites which the asker has retired, unless the other side's have come first. */
    public void prepareLatecomerFor(int asker) {
        String side = sites.get(asker);
        List<String> retired = fences.stream()
                .filter(it -> !it.sites().contains(side))
                .flatMap(it -> it.sites().stream())
                .filter(it -> sites.indexOf(it) != latecomer)
                .toList();
        if (isInNoCharter(latecomer) && !retiredForLatecomer.contains(side) && retiredForLatecomer.addAll(retired)) {
            for (SimulatedNode node : nodes) {
                if (node.site() == latecomer && !node.machine().isCrashed()) {
                    node.kill();
                    node.restart();
                }
            }
        }
    }

    public void latecomerJoins() {
        hasLatecomerJoined = true;
    }

    public List<NodeRef> refsIn(String site) {
        return nodes.stream()
                .map(SimulatedNode::self)
                .filter(it -> it.site().equals(site))
                .toList();
    }

    /** As {@code decant init} does. */
    public CompletableFuture<?> found() {
        Machine founder = new Machine("init", 0, timeline(), random(), trace());
        return new ClusterFounder(
                        client(founder, network.endpoint(founder), events.apply(founder), shape.lease(), founding))
                .found(
                        founders(),
                        nodes.stream()
                                .filter(it -> it.site() != latecomer)
                                .map(SimulatedNode::self)
                                .toList(),
                        CATALOG,
                        shape.placements().stream()
                                .map(name -> new Placement(name, name.equals("cold"), false)
                                        .inBucket(hasArchive && name.equals("cold") ? SimulatedBucket.NAME : ""))
                                .toList());
    }

    public SimulatedNode addNode(String site, String ring) {
        return addNode(site, ring, "");
    }

    public SimulatedNode addNode(String site, String ring, String rack) {
        int number = nodesOf(ring, sites.indexOf(site)).size() + 1;
        String name = site + "-" + ring + number;
        SimulatedNode node =
                new SimulatedNode(this, new NodeRef(name, site, ring, rack, name), sites.indexOf(site), trios);
        nodes.add(node);
        setClock(node);
        return node;
    }

    /** Sets the wall clocks of all nodes so far ahead of true time, also of those that are added later. */
    public void setClocksAhead(long micros) {
        aheadMicros = micros;
        nodes.forEach(this::setClock);
    }

    private void setClock(SimulatedNode node) {
        long behindMicros = aheadMicros - node.machine().clocks().aheadMicros();
        if (behindMicros != 0) {
            node.skew(behindMicros * 1000);
        }
    }

    public Connection connect(Machine machine, WakeupChannel wakeups, EventListener listener, Duration lease) {
        SimulatedNetwork.Endpoint endpoint = network.endpoint(machine);
        StoreClient client = client(machine, endpoint, listener, lease, releases.of(machine.toString()));
        releases.started(machine, sites.get(machine.site()), client.level());
        return new Connection(
                client, new WatchedPorts(this, machine, endpoint, StorePorts.of(client, wakeups)).ports());
    }

    /** An operator's own, on a machine that takes no faults. */
    public StoreClient clientIn(int site) {
        Machine machine = new Machine(sites.get(site) + "-operator", site, timeline(), random(), trace());
        return client(machine, network.endpoint(machine), events.apply(machine));
    }

    public Releases releases() {
        return releases;
    }

    public Shape shape() {
        return shape;
    }

    public List<String> sites() {
        return sites;
    }

    public SimulatedNetwork network() {
        return network;
    }

    public StoreOperator operator() {
        return operator;
    }

    @Override
    public List<String> ringNames() {
        return List.copyOf(shape.rings().keySet());
    }

    public Guests guests() {
        return guests;
    }

    public Trios trios() {
        return trios;
    }

    public List<SimulatedNode> nodes() {
        return List.copyOf(nodes);
    }

    public List<SimulatedNode> nodesOf(String ring, int site) {
        return nodes.stream()
                .filter(it -> it.site() == site && it.self().ring().equals(ring))
                .toList();
    }

    public SimulatedNode node(String name) {
        return nodes.stream()
                .filter(it -> it.self().name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no node is called " + name));
    }

    /** A node that is not ready, and has not died, in words, or empty. */
    public String unready() {
        for (SimulatedNode node : nodes) {
            String waitingFor = node.machine().isCrashed()
                    ? "its start"
                    : waitingFor(node.node().report());
            if (!waitingFor.isEmpty() && !node.isDead() && !isOutside(node.site())) {
                return node + " waits for " + waitingFor;
            }
            if (!node.isOut() && !isFenced(node.site()) && !isOutside(node.site()) && isListedAsRemoved(node)) {
                return node + " has not heard that it is removed";
            }
        }
        return trios.all().stream()
                .filter(it -> it.waitsForTheDead(operator.canReplaceIn(it)))
                .map(it -> it + " has no quorum without the dead")
                .findFirst()
                .or(() -> operator.unsettled().stream()
                        .map(it -> it + " is not settled after a loss of ballots")
                        .findFirst())
                .orElse("");
    }

    /** A group of ballots that has yet to say which tables' groups its loss has left unsettled, in words, or empty. */
    public String unreopened() {
        return operator.unreopened()
                .map(it -> it + " has not been reopened after a loss of ballots")
                .findFirst()
                .orElse("");
    }

    boolean isListedAsRemoved(SimulatedNode node) {
        return visible(node.site(), MetadataPartition.everywhere("standings")).stream()
                .anyMatch(line -> line.key().equals(node.self().name())
                        && Tagged.decode(Standing.class, line.value()).stage().isRemoved());
    }

    /** A successor may wait for ever beside a dead neighbour, and a replica that it has replaced never votes again. */
    private String waitingFor(NodeCalls.Report report) {
        if (report.isRemoved()) {
            return "";
        }
        // A retirement may have cut the news of a group short.
        boolean isRetired = fenced.contains(report.node().site());
        if (report.replicas().stream().allMatch(it -> it.waitingFor().isEmpty())) {
            return isRetired && !report.node().ring().equals(CATALOG) ? "" : report.waitingFor();
        }
        boolean hasDead = nodes.stream()
                .anyMatch(it ->
                        it.isOut() && it.self().ring().equals(report.node().ring()));
        return report.replicas().stream()
                .filter(it -> !isRetired || Group.isCatalog(it.id().group()))
                .filter(it ->
                        trios.of(it.id().group(), sites.indexOf(it.id().site())).mustVote(it.id(), hasDead))
                .map(NodeCalls.ReplicaReport::waitingFor)
                .filter(it -> !it.isEmpty())
                .findFirst()
                .orElse("");
    }

    @Override
    public Optional<Row> assured(int site, Storage storage, Key key) {
        Shard shard = Shard.of(storage, key.hash());
        return guests.usedBy(shard.group(), site).assured(shard, key);
    }

    @Override
    public boolean isReadable(int site, Storage storage, Key key) {
        Shard shard = Shard.of(storage, key.hash());
        return guests.usedBy(shard.group(), site).isReadable(shard);
    }

    @Override
    public List<Row> visible(int site, Storage storage) {
        return Shard.allOf(storage).stream()
                .flatMap(shard -> trios.of(shard.group(), site).visible(shard, shard.range()).stream())
                .toList();
    }

    @Override
    public List<MetadataRow> visible(int site, MetadataPartition partition) {
        long group = partition.scope() == MetadataPartition.Scope.SITE ? Group.catalogOfSite(site) : Group.CATALOG;
        long hash = Lines.start(partition.name()).hash();
        return trios.of(group, site).visible(Shard.ofCatalog(group), new HashRange(hash, hash + 1)).stream()
                .filter(row ->
                        Lines.isValue(row) && Lines.partitionOf(row.key()).equals(partition.name()))
                .map(Lines::toMetadata)
                .toList();
    }

    /** The successors that the site's catalog names for its seats in the group, and has yet to admit. One may never have had a folder. */
    Stream<Holder> unadmitted(int site, long group) {
        List<Holder> named = visible(site, MetadataPartition.inGroup("holders", Group.nameOf(group))).stream()
                .filter(line -> !line.key().equals("-") && !line.key().startsWith("+"))
                .map(line -> Tagged.decode(Holder.class, line.value()))
                .filter(it -> it.site().equals(sites.get(site)))
                .toList();
        return named.stream()
                .filter(it -> named.stream()
                        .noneMatch(other -> other.admitted()
                                && other.seat() == it.seat()
                                && other.id().rank() >= it.id().rank()));
    }

    /** The group as it was made, if that site's catalog has it. */
    Stream<Group> founding(int site, String group) {
        return visible(site, MetadataPartition.inGroup("holders", group)).stream()
                .filter(line -> line.key().equals("-"))
                .map(line -> Tagged.decode(Group.class, line.value()));
    }

    @Override
    public Set<Storage> storages() {
        return storages;
    }

    @Override
    public boolean isFenced(int site) {
        return fenced.contains(sites.get(site));
    }

    @Override
    public boolean isAbandoned(int site) {
        return trios.isAbandoned(site) || (isOutside(site) && isFenced(site));
    }

    /** A fence counts from when any disk has it. Says whether this one was news. */
    boolean fenceSeen(Charter.Fence fence) {
        guests.note(fence);
        fences.add(fence);
        return fenced.addAll(fence.sites());
    }

    @Override
    public void setCut(int from, int to, boolean isCut) {
        network.setCut(from, to, isCut);
    }

    @Override
    public void setLag(String ring, int site, long nanos) {
        network.setLag(ring, site, nanos);
    }

    @Override
    public void heal() {
        network.heal();
        nodes.forEach(SimulatedNode::recover);
    }

    @Override
    public void stirCatalog(int site) {
        network.surface(address -> nodesOf(CATALOG, site).contains(node(address)));
    }

    /** The groups that have a replica on one of the ring's nodes. */
    public List<Long> groupsOf(String ring) {
        return trios.all().stream()
                .filter(it -> it.members().get(0).node().self().ring().equals(ring))
                .map(Trio::group)
                .distinct()
                .sorted()
                .toList();
    }

    /** Until {@link #heal}. */
    public void killRing(String ring, int site) {
        nodesOf(ring, site).forEach(SimulatedNode::kill);
    }

    /** Every replica loses what the site keeps for itself alone, which no other site can give back. Their nodes restart. */
    public void loseSiteCatalog(int site) {
        List<SimulatedNode> ring = nodesOf(CATALOG, site);
        ring.forEach(SimulatedNode::cutPower);
        trios.of(Group.catalogOfSite(site), site)
                .members()
                .forEach(it -> it.folder().replace(DiskImage.EMPTY));
        ring.forEach(SimulatedNode::restart);
    }

    public void surface(String ring) {
        network.surface(address -> node(address).self().ring().equals(ring));
    }

    @Override
    public void surfaceAll() {
        network.hurryLate();
        surface(CATALOG);
    }

    EventListener eventsOf(Machine machine) {
        return events.apply(machine);
    }

    StoreAccess accessOf(NodeRef node) {
        StoreAccess usual = access(node.site(), sites, shape.lease(), releases.of(node.name()));
        return sites.indexOf(node.site()) != latecomer
                ? usual
                : new StoreAccess(
                        node.site(),
                        usual.seeds(),
                        0,
                        usual.lease(),
                        List.copyOf(retiredForLatecomer),
                        usual.release());
    }

    private StoreClient client(Machine machine, Network endpoint, EventListener listener) {
        return client(machine, endpoint, listener, shape.lease(), Release.THIS);
    }

    private StoreClient client(
            Machine machine, Network endpoint, EventListener listener, Duration lease, Release release) {
        String site = sites.get(machine.site());
        return new StoreClient(
                machine, endpoint, listener, access(site, List.of(site), lease, release), shape.limits());
    }

    private StoreAccess access(String site, List<String> seedSites, Duration lease, Release release) {
        int first = requireNonNull(shape.rings().get(CATALOG));
        List<String> seeds = seedSites.stream()
                .flatMap(it -> IntStream.rangeClosed(
                                1,
                                Math.max(
                                        first,
                                        nodesOf(CATALOG, sites.indexOf(it)).size()))
                        .mapToObj(number -> it + "-" + CATALOG + number))
                .toList();
        return new StoreAccess(site, seeds, 0, lease, List.of(), release);
    }

    /** Nodes always have it, as they use it only when a mover tells them to. */
    public SimulatedBucket bucket() {
        return bucket;
    }
}
