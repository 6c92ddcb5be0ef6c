package dev.decant.upgrade.steps;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Limits;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.operations.role.ClusterFounder;
import dev.decant.operations.role.StorePorts;
import dev.decant.protocol.lease.ServerRegistry;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.SiteFence;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.server.Config;
import dev.decant.server.FoundingPlan;
import dev.decant.server.UpgradeStage;
import dev.decant.server.port.UdpWakeupChannel;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.NodeRef;
import dev.decant.store.transfer.Barriers;
import dev.decant.wire.process.NettyLoop;
import java.net.InetAddress;
import java.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The store that takes over, as the command reaches it from one site. */
final class NewCluster implements AutoCloseable {
    private final Config config;
    private final NettyLoop loop = new NettyLoop(Clock.systemUTC());
    private final Map<String, StoreClient> bySite = new HashMap<>();
    private final StoreClient store;
    private final Barriers barriers;
    private final Heartbeats processes;

    NewCluster(Config config, Duration silence) {
        this.config = config;
        this.store = in(config.site());
        this.barriers = new Barriers(store.quorums(), store.limits());
        this.processes = new Heartbeats(
                site -> Stream.of(ServerRegistry.PARTITION, MoverMembership.PARTITION)
                        .flatMap(partition -> read(site, partition).stream())
                        .toList(),
                silence);
    }

    StoreClient store() {
        return store;
    }

    /** As a process of that site would use it. */
    StoreClient in(String site) {
        return bySite.computeIfAbsent(
                site, it -> config.store().open(loop, it, config.lease(), (event, subject, detail) -> {}));
    }

    <T> T await(Supplier<CompletableFuture<T>> step) {
        return loop.await(step);
    }

    /** Without placements, so that the stage is the first thing in the catalog. */
    void found(List<String> sites, FoundingPlan plan) {
        List<NodeRef> nodes =
                plan.nodes().stream().filter(it -> sites.contains(it.site())).toList();
        await(() -> new ClusterFounder(store).found(sites, nodes, plan.catalogRing(), List.of()));
        if (await(() -> UpgradeStage.settle(store.metadata())).isPresent()) {
            return;
        }
        if (!await(() -> store.metadata().settle(CatalogIndexes.DIRECTORY, "", 1))
                .isEmpty()) {
            throw new IllegalStateException("the new nodes already have tables of their own: upgrade onto empty ones");
        }
        reach(UpgradeStage.BEGUN);
    }

    String id() {
        return HexFormat.of().toHexDigits(await(store.charters()::get).cluster());
    }

    /** Those that are not retired. */
    List<String> sites() {
        return await(store::sites);
    }

    Optional<UpgradeStage> stage() {
        return await(() -> UpgradeStage.read(store.metadata()));
    }

    /** Every site has the stage when it returns, and had all that came before it first. */
    void reach(UpgradeStage stage) {
        spreadCatalog();
        await(() -> stage.record(store.metadata()));
        spreadCatalog();
    }

    void spreadCatalog() {
        List<String> sites = sites();
        await(() -> Async.map(sites, site -> barriers.pass(Group.CATALOG, config.site(), site)));
    }

    /** No mover may run yet, so this fences for every site that remains. The movers then agree as ever. */
    void retire(List<String> lost) {
        Ports ports = StorePorts.of(store, new UdpWakeupChannel(loop, InetAddress.getLoopbackAddress()));
        SiteRegistry registry = new SiteRegistry(ports, Limits.STANDARD, config.site(), config.sites());
        await(() -> registry.refresh().thenCompose(read -> registry.retire(lost)));
        List<String> leaving = registry.facts().leaving();
        for (String site :
                config.sites().stream().filter(it -> !leaving.contains(it)).toList()) {
            SiteFence fence = in(site).fence();
            await(() -> fence.fence(leaving));
        }
    }

    /** The servers and movers that work on it. */
    List<String> processes(List<String> sites) {
        return processes.running(sites);
    }

    Duration longestLease(List<String> sites) {
        return Heartbeats.longestLease(sites.stream().flatMap(site -> read(site, ServerRegistry.PARTITION).stream()));
    }

    private List<MetadataRow> read(String site, MetadataPartition partition) {
        MetadataStore metadata = in(site).metadata();
        return await(() -> MetadataReads.all(
                (from, limit) -> metadata.read(partition, from, limit), Limits.STANDARD.partitionPageLines()));
    }

    @Override
    public void close() {
        loop.close();
    }
}
