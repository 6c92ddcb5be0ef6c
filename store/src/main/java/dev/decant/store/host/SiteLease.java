package dev.decant.store.host;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.LeaseStart;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A node's right to apply the rows of other sites. It lasts for a lease from just before the node read the fences, so a fence
 * that has been in the catalog for longer than that holds on every node.
 */
final class SiteLease {
    private final StoreClient store;
    private final ProtocolLoop loop;
    private final String site;
    private final BooleanSupplier isToldToGoOn;
    private final BooleanSupplier hasSeenFounding;
    private final long startedNanos;
    private boolean isSure;
    private @Nullable LeaseStart granted;
    private @Nullable Doubt doubt;

    SiteLease(StoreClient store, BooleanSupplier isToldToGoOn, BooleanSupplier hasSeenFounding) {
        this.hasSeenFounding = hasSeenFounding;
        this.isToldToGoOn = isToldToGoOn;
        this.store = store;
        this.loop = store.loop();
        this.startedNanos = loop.nanos();
        this.site = store.access().site();
    }

    boolean holds() {
        return granted != null && granted.isWithin(store.charters().leases().toHold());
    }

    boolean isSure() {
        return isSure;
    }

    CompletableFuture<Void> renew() {
        return grantAfter(asked -> store.readCharter().thenRun(() -> isSure = true))
                .exceptionallyCompose(failure ->
                        grantAfter(asked -> store.charters().get().thenCompose(charter -> askNodes(charter, asked))));
    }

    private CompletableFuture<Void> grantAfter(Function<LeaseStart, CompletableFuture<Void>> read) {
        LeaseStart asked = new LeaseStart(loop, store.metadata());
        return read.apply(asked).thenRun(() -> {
            granted = asked;
        });
    }

    /**
     * A catalog that has lost its power must hear other sites before it can be read, and would wait for itself. Its nodes'
     * notes have the fences too. If all of those notes may be old, the other sites know better.
     */
    private CompletableFuture<Void> askNodes(Charter charter, LeaseStart asked) {
        Group catalog = charter.catalog(Group.CATALOG);
        return Async.map(admittedIn(catalog, site), this::greet).thenCompose(here -> {
            if (here.contains(true)) {
                return Async.done();
            }
            if (doubt == null
                    || !doubt.lastLook.isWithin(store.charters().leases().toHold())) {
                doubt = new Doubt(asked);
            }
            doubt.lastLook = asked;
            return doubt.hearOtherSites(catalog).thenRun(this::requireTimeForReminders);
        });
    }

    /**
     * A time in which no node of the catalog is sure. In a lag the other sites' word is older than a lease when it comes. It counts all
     * the same if this node has looked at the notes in every lease since it asked: no fence can have passed it by in that time.
     */
    private final class Doubt {
        LeaseStart lastLook;
        CompletableFuture<Void> asking = Async.done();
        boolean hasHeard;

        Doubt(LeaseStart first) {
            this.lastLook = first;
        }

        CompletableFuture<Void> hearOtherSites(Group catalog) {
            if (asking.isDone()) {
                asking = askOtherSites(catalog).thenRun(() -> hasHeard = true);
            }
            return hasHeard
                    ? Async.done()
                    : CompletableFuture.anyOf(
                                    asking,
                                    Async.sleep(
                                            loop,
                                            store.charters().leases().toHold().dividedBy(3)))
                            .thenRun(() -> {
                                if (!hasHeard) {
                                    throw new Unavailable("the other sites to say who is retired");
                                }
                            });
        }
    }

    private CompletableFuture<Void> askOtherSites(Group catalog) {
        return Async.map(
                        catalog.sites().stream()
                                .filter(store.charters()::isPartner)
                                .toList(),
                        other -> ask(admittedIn(catalog, other)).thenApply(heard -> heard ? site : other))
                .thenAccept(silent -> silent.stream()
                        .filter(other -> store.charters().isPartner(other) && !isToldToGoOn.getAsBoolean())
                        .findFirst()
                        .ifPresent(other -> {
                            throw new Unavailable("site " + other + " to say who is retired");
                        }));
    }

    private static List<Holder> admittedIn(Group catalog, String site) {
        return catalog.candidatesIn(site).stream().filter(Holder::admitted).toList();
    }

    /** Whether one that is sure has answered, or else all. */
    private CompletableFuture<Boolean> ask(List<Holder> holders) {
        CompletableFuture<Boolean> heard = new CompletableFuture<>();
        Async.whenEnded(
                Async.map(holders, holder -> greet(holder).thenApply(sure -> sure && heard.complete(true))),
                (all, failure) -> heard.complete(failure == null));
        return heard;
    }

    private CompletableFuture<Boolean> greet(Holder holder) {
        return store.quorums()
                .patient()
                .call(
                        holder.node(),
                        NodeCalls.GREET,
                        Call.NOTHING,
                        store.limits().callTimeout())
                .thenCompose(greeting -> {
                    greeting.charter().ifPresent(store.charters()::adopt);
                    return remind(holder, greeting).thenApply(told -> greeting.isSure());
                });
    }

    /** All disks of the catalog may have gone back to before a retirement, which the site's other nodes remember. */
    private CompletableFuture<?> remind(Holder holder, NodeCalls.Greeting greeting) {
        List<Charter.Fence> forgotten = store.charters().known().orElseThrow().fences().stream()
                .filter(fence -> holder.site().equals(site)
                        && greeting.charter()
                                .filter(it -> !it.fences().contains(fence))
                                .isPresent())
                .toList();
        return Async.map(
                forgotten,
                fence -> store.quorums()
                        .peers()
                        .call(
                                holder.node(),
                                NodeCalls.FENCE,
                                fence,
                                store.limits().callTimeout()));
    }

    /** The other sites may be the retired ones. So this site's running nodes, which renew three times in a lease, have their say first. */
    private void requireTimeForReminders() {
        if (!hasSeenFounding.getAsBoolean()
                && loop.nanos() - startedNanos < store.access().lease().toNanos() * 2 / 3) {
            throw new Unavailable("the other nodes of " + site + " to say who is retired");
        }
    }
}
