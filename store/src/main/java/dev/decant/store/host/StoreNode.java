package dev.decant.store.host;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.call.Call;
import dev.decant.store.call.Handlers;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.Directory;
import dev.decant.store.catalog.LineKeeper;
import dev.decant.store.catalog.StoreAccess;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Disks;
import dev.decant.store.port.Network;
import dev.decant.store.port.NodePorts;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.replica.Replica;
import dev.decant.store.replica.ReplicaContext;
import dev.decant.store.transfer.Transfers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One run of a storage node. It may die at any moment. */
public final class StoreNode implements Network.Service {
    private final NodePorts ports;
    private final NodeRef self;
    private final StoreClient store;
    private final SiteLease lease;
    private final Transfers transfers;
    private final Dispatcher dispatcher;
    private final Map<ReplicaId, HostedReplica> hosted = new TreeMap<>();
    private final PeriodicTask learning;
    private final PeriodicTask renewing;
    private final long startedAt;
    private Optional<NodeNote> noted;
    private CompletableFuture<Void> noting = Async.done();
    private String unlearnt = "its first look at the catalog";
    private long lastHurried;
    private boolean wasToldToGoOn;
    private boolean hasSeenFounding;

    /** @throws IllegalArgumentException if the data folder is another node's or another cluster's */
    public StoreNode(NodePorts ports, NodeRef self, StoreAccess access, StoreLimits limits) {
        this.ports = ports;
        this.self = self;
        this.store = new StoreClient(ports.loop(), ports.network(), ports.events(), access, limits);
        this.lease = new SiteLease(store, () -> hosted.values().stream().anyMatch(HostedReplica::isToldToGoOn));
        this.transfers = new Transfers(ports, limits, store.quorums());
        this.noted = ports.disks().note().map(bytes -> Tagged.decode(NodeNote.class, bytes));
        this.startedAt = ports.loop().nanos();
        this.lastHurried = startedAt;
        this.learning = new PeriodicTask(
                ports.loop(),
                ports.events(),
                () -> unlearnt.isEmpty() ? access.lease() : limits.retryAfter(),
                this::learn);
        this.renewing = new PeriodicTask(
                ports.loop(),
                ports.events(),
                () -> lease.holds() ? access.lease().dividedBy(3) : limits.retryAfter(),
                lease::renew);
        NodeCalls.Start start = new NodeCalls.Start(ports.loop().random().nextLong());
        Handlers own = new Handlers();
        this.dispatcher = new Dispatcher(self, store.charters(), own, this::find, ports.events());
        own.on(
                NodeCalls.GREET,
                (site, nothing) -> CompletableFuture.completedFuture(
                        new NodeCalls.Greeting(self, store.charters().known(), lease.isSure(), start)));
        own.on(NodeCalls.WITNESSED, (site, greeted) -> {
            hasSeenFounding |= greeted.equals(start);
            return CompletableFuture.completedFuture(Call.NOTHING);
        });
        own.on(NodeCalls.REPORT, (site, nothing) -> CompletableFuture.completedFuture(report()));
        own.on(NodeCalls.FOUND, (site, charter) -> found(charter).thenApply(done -> Call.NOTHING));
        own.on(NodeCalls.FENCE, (site, fence) -> fence(fence).thenApply(done -> Call.NOTHING));
        own.on(NodeCalls.GO_ON, (site, nothing) -> {
            goOn();
            return CompletableFuture.completedFuture(Call.NOTHING);
        });
        transfers.serve(own);
        noted.ifPresent(this::recall);
    }

    private void recall(NodeNote note) {
        long cluster = store.access().cluster();
        if (!note.node().equals(self.name())
                || (cluster != 0 && cluster != note.charter().cluster())) {
            throw new IllegalArgumentException(
                    "the data folder belongs to node %s of cluster %016x: give this node its own, or an empty one"
                            .formatted(note.node(), note.charter().cluster()));
        }
        store.charters().adopt(note.charter());
    }

    public void start() {
        learning.start();
        renewing.start();
        noted.ifPresent(note -> note.groups().forEach(this::host));
    }

    public CompletableFuture<Void> stop() {
        learning.stop();
        renewing.stop();
        return Async.map(List.copyOf(hosted.values()), it -> it.replica().stop())
                .thenAccept(stopped -> {});
    }

    @Override
    public CompletableFuture<byte[]> serve(byte[] request) {
        return dispatcher.serve(request);
    }

    public NodeCalls.Report report() {
        List<NodeCalls.ReplicaReport> reports = hosted.entrySet().stream()
                .map(it -> new NodeCalls.ReplicaReport(
                        it.getKey(),
                        it.getValue().replica().waitingFor(),
                        it.getValue().replica().hasFailed()))
                .toList();
        String waitingFor = reports.stream()
                .map(NodeCalls.ReplicaReport::waitingFor)
                .filter(it -> !it.isEmpty())
                .findFirst()
                .orElse(goesByItsNote() ? "" : unlearnt);
        Disks.Space space = ports.disks().space();
        Disks.Load load = ports.disks().load();
        return new NodeCalls.Report(
                self,
                waitingFor,
                reports,
                space.usedBytes(),
                space.freeBytes(),
                load.rowsPerSecond(),
                load.compacting(),
                load.setAside());
    }

    /** A catalog without a quorum may be waiting for the very neighbour that an operator starts once this node is ready. */
    private boolean goesByItsNote() {
        return isNoteWhole()
                && ports.loop().nanos() - startedAt
                        > store.limits().callTimeout().toNanos();
    }

    private boolean isNoteWhole() {
        return noted.filter(NodeNote::isWhole).isPresent();
    }

    /** Those whose disks are open. */
    public List<LocalReplica> replicas() {
        return hosted.values().stream()
                .flatMap(it -> it.replica().current().stream())
                .toList();
    }

    /** See {@link NodeCalls#GO_ON}. */
    public void goOn() {
        wasToldToGoOn = true;
        hosted.values().forEach(HostedReplica::goOn);
    }

    private LocalReplica find(ReplicaId id) {
        HostedReplica found = hosted.get(id);
        if (found == null) {
            if (ports.loop().nanos() - lastHurried > store.limits().retryAfter().toNanos()) {
                lastHurried = ports.loop().nanos();
                learning.hurry();
                // Whoever made the group may have died before listing it for this node, whose neighbours then wait for
                // it.
                Async.bestEffort(store.directory().readGroup(id.group()).thenAccept(this::host));
            }
            throw new Unavailable("it has not heard that it holds group " + Group.nameOf(id.group()));
        }
        return found.replica()
                .current()
                .orElseThrow(() -> new Unavailable(found.replica().waitingFor()));
    }

    private CompletableFuture<Void> learn() {
        Directory directory = store.directory();
        hosted.values().forEach(HostedReplica::forgetWordOnceJoined);
        return store.charters()
                .get()
                .thenCompose(charter -> {
                    charter.catalogs().forEach(this::host);
                    // A full disk must not keep the node from learning. Without the note it only starts more slowly.
                    return Async.bestEffort(keepNote());
                })
                .thenCompose(kept -> directory.groupIdsOf(self.name()))
                .thenCompose(ids -> Async.map(ids, id -> directory.readGroup(id).thenAccept(this::host)))
                .thenCompose(all -> Async.bestEffort(keepNote(true)))
                .whenComplete((learnt, failure) -> unlearnt = failure == null || unlearnt.isEmpty()
                        ? ""
                        : "the catalog: " + Async.cause(failure).getMessage());
    }

    private void host(Group group) {
        for (Holder holder : group.holders()) {
            if (holder.node().name().equals(self.name()) && !hosted.containsKey(holder.id()) && learning.isStarted()) {
                HostedReplica added = new HostedReplica(
                        holder,
                        store.directory().remember(group),
                        store,
                        lease,
                        () -> hasSeenFounding,
                        roster -> new Replica(new ReplicaContext(
                                holder, ports, store.limits(), store.quorums(), roster, transfers, this::equip)));
                hosted.put(holder.id(), added);
                // The word also holds for the replicas that the node could not yet know of.
                if (wasToldToGoOn && !unlearnt.isEmpty()) {
                    added.goOn();
                }
                added.replica().start();
            }
        }
    }

    private void equip(LocalReplica run) {
        transfers.serve(run);
        if (Group.isCatalog(run.self().id().group())) {
            LineKeeper.serve(run, ports, store.limits());
        }
    }

    private CompletableFuture<Void> found(Charter charter) {
        store.charters().adopt(charter);
        learning.hurry();
        return keepNote();
    }

    private CompletableFuture<?> fence(Charter.Fence fence) {
        store.charters().learn(List.of(fence));
        return keepNote()
                .thenCompose(kept -> Async.map(
                        List.copyOf(hosted.values()), it -> it.replica().drain()));
    }

    private CompletableFuture<Void> keepNote() {
        return keepNote(isNoteWhole());
    }

    private CompletableFuture<Void> keepNote(boolean isWhole) {
        List<Group> groups = Stream.concat(
                        hosted.values().stream().map(HostedReplica::group),
                        noted.stream().flatMap(it -> it.groups().stream()))
                .filter(it -> !Group.isCatalog(it.id()))
                .map(store.directory()::remember)
                .distinct()
                .toList();
        NodeNote note = new NodeNote(self.name(), store.charters().known().orElseThrow(), groups, isWhole);
        if (!noted.equals(Optional.of(note)) || noting.isCompletedExceptionally()) {
            noted = Optional.of(note);
            noting = ports.disks().keepNote(Tagged.encode(note));
        }
        return noting;
    }
}
