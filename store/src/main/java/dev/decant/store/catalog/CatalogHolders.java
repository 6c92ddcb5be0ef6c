package dev.decant.store.catalog;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Tagged;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Spreads the news of the catalog's own successors. The catalog cannot say where it is itself, so its nodes keep that on their
 * disks and tell whoever asks. The catalog has a copy, from which all other nodes learn in time.
 */
public final class CatalogHolders {
    private static final MetadataPartition COPY = MetadataPartition.everywhere("charter");
    private static final int PAGE_LINES = 1000;
    private static final int BYSTANDERS = 2;

    private final StoreClient store;

    CatalogHolders(StoreClient store) {
        this.store = store;
    }

    /** Done once the successor's own node, and a quorum of its site's seats, have it on their disks. */
    CompletableFuture<Void> record(Holder successor) {
        store.charters().learnHolders(List.of(successor));
        Group group = charter().catalog(successor.id().group());
        return exchangeWith(group.candidatesIn(successor.site()), true).thenAccept(told -> {
            if (told.stream().noneMatch(it -> it.id().equals(successor.id())) || seatsOf(told) < group.quorum()) {
                throw new Unavailable("a quorum of the catalog's nodes to note its successor on node "
                        + successor.node().name());
            }
            spread();
            Async.detach(store.metadata().write(COPY, List.of(Directory.lineOf(successor))));
        });
    }

    /** For a join: the group, with all that some node of each of this site's seats knew of it after this call. */
    public CompletableFuture<Group> readFromSeats(long id) {
        Group before = charter().catalog(id);
        return exchangeWith(before.candidatesIn(site()), false).thenApply(heard -> {
            if (seatsOf(heard) < before.seats()) {
                throw new Unavailable("the catalog's nodes to say who holds its replicas");
            }
            return charter().catalog(id);
        });
    }

    /** All of the holders that this process knows may have been replaced, so it asks a few other nodes too. It never fails. */
    CompletableFuture<Void> askAround(long id) {
        if (store.charters().known().isEmpty()) {
            return Async.done();
        }
        List<Group> wanted =
                charter().catalogs().stream().filter(it -> it.id() == id).toList();
        if (wanted.stream().anyMatch(it -> !it.sites().contains(site()))) {
            return askAbroad(wanted.get(0).sites().get(0));
        }
        Stream<NodeRef> holders =
                wanted.stream().flatMap(it -> it.candidatesIn(site()).stream()).map(Holder::node);
        return Async.bestEffort(Async.map(
                Stream.concat(holders, bystandersIn(site(), store.access().seeds()))
                        .toList(),
                node -> exchange(node, false)));
    }

    /** A retired site can tell no other where its catalog has gone, and has yet to be told that it is retired. It speaks only for itself. */
    private CompletableFuture<Void> askAbroad(String site) {
        Stream<NodeRef> holders = charter().catalogs().stream()
                .flatMap(it -> it.candidatesIn(site).stream())
                .map(Holder::node)
                .distinct();
        return Async.bestEffort(Async.map(
                Stream.concat(holders, bystandersIn(site, List.of())).toList(),
                node -> call(node, new NodeCalls.Successors(List.of(), false))
                        .thenAccept(theirs -> store.charters()
                                .learnHolders(theirs.holders().stream()
                                        .filter(it -> it.site().equals(site))
                                        .toList()))));
    }

    private Stream<NodeRef> bystandersIn(String site, List<String> seeds) {
        List<String> all = Stream.concat(seeds.stream(), store.directory().knownAddressesIn(site))
                .distinct()
                .toList();
        return Stream.generate(() -> anyOf(all))
                .limit(all.isEmpty() ? 0 : BYSTANDERS)
                .map(address -> new NodeRef(address, site, "", "", address));
    }

    /** Another site can follow this one's catalog only once it knows where that is, so it has to be told. */
    public void spread() {
        Group shared = charter().catalog(Group.CATALOG);
        if (!charter().successors().isEmpty()) {
            shared.sites().stream()
                    .filter(it -> it.equals(site()) || store.charters().isPartner(it))
                    .forEach(it ->
                            Async.detach(exchange(anyOf(shared.candidatesIn(it)).node(), false)));
        }
    }

    /** Learns from the catalog's copy, and gives what that has. */
    public CompletableFuture<List<Holder>> readCopy() {
        return readCopy(store.metadata()::read);
    }

    CompletableFuture<List<Holder>> readCopy(MetadataReads.Source source) {
        return MetadataReads.all(source, COPY, PAGE_LINES).thenApply(lines -> {
            List<Holder> all = lines.stream()
                    .map(it -> Tagged.decode(Holder.class, it.value()))
                    .toList();
            store.charters().learnHolders(all);
            return all;
        });
    }

    /** Learns from the catalog's copy, and adds to it what that lacks of the node's own replicas. */
    public CompletableFuture<Void> compareWithCopy(NodeRef self) {
        return readCopy().thenCompose(copied -> {
            List<MetadataRow> lacking = charter().successors().stream()
                    .filter(it -> it.node().name().equals(self.name()) && !copied.contains(it))
                    .map(Directory::lineOf)
                    .toList();
            return lacking.isEmpty() ? Async.done() : store.metadata().write(COPY, lacking);
        });
    }

    /** Gives those that have answered. */
    private CompletableFuture<List<Holder>> exchangeWith(List<Holder> holders, boolean mustKeep) {
        List<Holder> heard = new ArrayList<>();
        return Async.map(
                        holders,
                        it -> Async.bestEffort(exchange(it.node(), mustKeep).thenRun(() -> heard.add(it))))
                .thenApply(ended -> heard);
    }

    /** Each then knows all successors that the other did. */
    public CompletableFuture<Void> exchange(NodeRef node, boolean mustKeep) {
        return call(node, new NodeCalls.Successors(charter().successors(), mustKeep))
                .thenAccept(theirs -> store.charters().learnHolders(theirs.holders()));
    }

    private CompletableFuture<NodeCalls.Successors> call(NodeRef node, NodeCalls.Successors own) {
        return store.quorums()
                .peers()
                .call(node, NodeCalls.SUCCESSORS, own, store.limits().callTimeout());
    }

    private static long seatsOf(List<Holder> holders) {
        return holders.stream().mapToInt(Holder::seat).distinct().count();
    }

    private <T> T anyOf(List<T> all) {
        return all.get(store.loop().random().nextInt(all.size()));
    }

    private Charter charter() {
        return store.charters().known().orElseThrow();
    }

    String site() {
        return store.access().site();
    }
}
