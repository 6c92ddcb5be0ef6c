package dev.decant.server;

import dev.decant.mover.config.Placement;
import dev.decant.mover.nodes.DeadMachines;
import dev.decant.operations.role.ClusterFounder;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.wire.process.NettyLoop;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What an operator asks of the nodes themselves, since it is needed while no server runs. Each method blocks. */
public final class StoreAdmin implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** @param waitingFor why it is not ready or did not answer, or empty */
    public record NodeState(NodeRef node, boolean answered, String waitingFor) {}

    private final NettyLoop loop = new NettyLoop(Clock.systemUTC());
    private final StoreClient store;

    public StoreAdmin(StoreConfig config, String site, Duration lease) {
        this.store = config.open(loop, site, lease, (event, subject, detail) -> {});
    }

    /** Gives the cluster's id. It adds only what is missing, and waits a while for nodes that are still starting. */
    public String found(List<String> sites, FoundingPlan plan) {
        List<Placement> placements =
                plan.placements().stream().map(FoundingPlan.Planned::placement).toList();
        loop.await(() -> Async.map(
                plan.nodes(),
                node -> patiently(
                        () -> store.quorums()
                                .peers()
                                .call(
                                        node,
                                        NodeCalls.GREET,
                                        Call.NOTHING,
                                        store.limits().callTimeout()),
                        loop.nanos())));
        return idOf(
                loop.await(() -> new ClusterFounder(store).found(sites, plan.nodes(), plan.catalogRing(), placements)));
    }

    public String cluster() {
        return idOf(loop.await(store.charters()::get));
    }

    /** This site's nodes. */
    public List<NodeState> nodes() {
        return loop.await(
                () -> store.nodes().inService(store.metadata()::read).thenCompose(all -> askForReports(all.stream())));
    }

    /** Those of this site that keep the catalog, which are known while that has no quorum. */
    public List<NodeState> nodesOfCatalog() {
        return loop.await(() -> keepersOfCatalog().thenCompose(this::askForReports));
    }

    private CompletableFuture<Stream<NodeRef>> keepersOfCatalog() {
        return store.charters()
                .get()
                .thenApply(charter -> charter.catalogs().stream()
                        .flatMap(it -> it.holders().stream())
                        .map(Holder::node));
    }

    private CompletableFuture<List<NodeState>> askForReports(Stream<NodeRef> nodes) {
        return ask(nodes, NodeCalls.REPORT, NodeCalls.Report::waitingFor);
    }

    /** See {@link NodeCalls#GO_ON}. */
    public List<NodeState> goOn(NodeRef node) {
        return loop.await(() -> store.charters().get().thenCompose(charter -> tellToGoOn(Stream.of(node))));
    }

    /** Tells this site's nodes. The catalog's come first, as only the catalog knows the others. */
    public List<NodeState> goOn() {
        loop.await(() -> keepersOfCatalog().thenCompose(this::tellToGoOn));
        long began = loop.nanos();
        return loop.await(() -> patiently(() -> store.nodes().inService(store.metadata()::read), began)
                .thenCompose(all -> tellToGoOn(all.stream())));
    }

    /**
     * Gives up this site's silent nodes for which some group waits, and names them. The catalog's come first, as only the catalog
     * knows the others.
     *
     * @param isAgreed is asked before each of those two steps
     */
    public List<NodeRef> giveUp(Predicate<DeadMachines.Finding> isAgreed) {
        DeadMachines machines = new DeadMachines(store);
        List<NodeRef> givenUp = new ArrayList<>();
        for (boolean isLast = false; !isLast; ) {
            DeadMachines.Finding shown = loop.await(() -> patiently(machines::find, loop.nanos()));
            if (shown.nodes().isEmpty() || !isAgreed.test(shown)) {
                break;
            }
            // The answer may have taken long.
            DeadMachines.Finding found = loop.await(() -> patiently(machines::find, loop.nanos()));
            if (!found.nodes().equals(shown.nodes())) {
                continue;
            }
            isLast = !found.isOfCatalog();
            List<NodeRef> spares = isLast ? List.of() : loop.await(() -> machines.replaceInCatalog(found));
            loop.await(() -> patiently(() -> machines.giveUp(found.nodes(), spares), loop.nanos()));
            givenUp.addAll(found.nodes());
        }
        return givenUp.stream().distinct().toList();
    }

    private <T> CompletableFuture<T> patiently(Supplier<CompletableFuture<T>> step, long began) {
        return step.get()
                .exceptionallyCompose(failure -> loop.nanos() - began > PATIENCE.toNanos()
                        ? CompletableFuture.failedFuture(failure)
                        : Async.sleep(loop, store.limits().retryAfter()).thenCompose(rested -> patiently(step, began)));
    }

    private CompletableFuture<List<NodeState>> tellToGoOn(Stream<NodeRef> nodes) {
        return ask(nodes, NodeCalls.GO_ON, nothing -> "");
    }

    private <A extends Record> CompletableFuture<List<NodeState>> ask(
            Stream<NodeRef> nodes, Call<Call.Nothing, A> call, Function<A, String> waitingFor) {
        return Async.map(
                nodes.filter(it -> it.site().equals(store.access().site()))
                        .distinct()
                        .toList(),
                node -> store.quorums()
                        .peers()
                        .call(node, call, Call.NOTHING, store.limits().callTimeout())
                        .handle((answer, failure) -> failure == null
                                ? new NodeState(node, true, waitingFor.apply(answer))
                                : new NodeState(
                                        node,
                                        false,
                                        String.valueOf(Async.cause(failure).getMessage()))));
    }

    static String idOf(Charter charter) {
        return HexFormat.of().toHexDigits(charter.cluster());
    }

    @Override
    public void close() {
        loop.close();
    }
}
