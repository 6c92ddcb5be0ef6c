package dev.decant.store.catalog;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.AnswerHead;
import dev.decant.store.call.LeaseLengths;
import dev.decant.store.call.Peers;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Holder;
import dev.decant.store.port.Network;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process's copy of the charter, which it gets from a seed. It never changes to another cluster's. */
public final class CharterSource {
    private final StoreAccess access;
    private final Duration timeout;
    private final Peers peers;
    private final LeaseLengths leases;
    private Optional<Charter> known = Optional.empty();
    private @Nullable CompletableFuture<Charter> asking;
    private Consumer<Charter> listener = charter -> {};
    private boolean isOutside;
    private boolean wasOutside;

    CharterSource(Network network, StoreAccess access, Duration timeout) {
        this.access = access;
        this.timeout = timeout;
        this.leases = new LeaseLengths(access.lease());
        this.peers = new Peers(network, access.site(), () -> known, access.release(), this::hear);
    }

    private void hear(AnswerHead head) {
        if (head.leaseMillis() > 0) {
            leases.hear(Duration.ofMillis(head.leaseMillis()));
        }
        learnFloor(head.floor());
    }

    public LeaseLengths leases() {
        return leases;
    }

    Peers peers() {
        return peers;
    }

    public Optional<Charter> known() {
        return known;
    }

    /** Whether it has found its cluster, and that has yet to add its site. */
    public boolean isOutside() {
        return isOutside;
    }

    /** Whether this process has run since before its site was added. */
    public boolean wasOutside() {
        return wasOutside;
    }

    /** By a fence, or by the configuration. That is never passed on, so a mistake in it can be undone. */
    public boolean shutsOut(String site) {
        return known.orElseThrow().isFenced(site, access.site())
                || access.retired().contains(site);
    }

    /** Whether it is another site, and neither shuts the other out. */
    public boolean isPartner(String site) {
        return !site.equals(access.site())
                && !shutsOut(site)
                && !known.orElseThrow().isFenced(access.site(), site);
    }

    public CompletableFuture<Charter> get() {
        if (known.isPresent()) {
            return CompletableFuture.completedFuture(known.get());
        }
        if (asking == null || asking.isDone()) {
            asking = askSeeds();
        }
        return asking;
    }

    private CompletableFuture<Charter> askSeeds() {
        CompletableFuture<Charter> first = new CompletableFuture<>();
        Async.whenEnded(
                Async.map(
                        access.seeds(),
                        seed -> peers.greet(seed, timeout)
                                .thenApply(greeting -> first.complete(adoptFromSeed(greeting.charter()
                                        .orElseThrow(() -> new Unavailable(
                                                "node " + greeting.node().name()
                                                        + " belongs to no cluster: run decant init")))))),
                (all, failure) -> first.completeExceptionally(
                        failure != null ? Async.cause(failure) : new Unavailable("the configuration names no node")));
        return first;
    }

    /** One that lacks this site counts no more for coming second. Its seed may have retired those who added the site. */
    private Charter adoptFromSeed(Charter charter) {
        return known.isPresent() && !charter.has(access.site()) ? known.get() : adopt(charter);
    }

    /** Takes a first charter, or the fences and successors of a later one. It refuses another cluster's. */
    public Charter adopt(Charter charter) {
        long expected = known.map(Charter::cluster).orElse(access.cluster());
        if (expected != 0 && expected != charter.cluster()) {
            throw new Unavailable(
                    "it has met cluster %016x, but belongs to %016x".formatted(charter.cluster(), expected));
        }
        isOutside = known.isEmpty() && !charter.has(access.site());
        if (isOutside) {
            wasOutside = true;
            throw new Unavailable("the cluster has no site %s, only %s: run decant site add"
                    .formatted(access.site(), String.join(", ", charter.sites())));
        }
        requireKnown(charter.floor());
        known = known.or(() -> Optional.of(charter));
        learnFloor(charter.floor());
        learnSites(charter);
        learnHolders(charter.successors());
        return learn(charter.fences());
    }

    public Charter learn(List<Charter.Fence> fences) {
        if (!known.orElseThrow().fences().containsAll(fences)) {
            known = known.map(it -> it.with(fences));
        }
        return known.orElseThrow();
    }

    /** The floor that holds between this process and that site. */
    public int floorFor(String site) {
        return known.isPresent() ? known.get().floorFor(site, access.site()) : 0;
    }

    /** From now on this process has nothing to do with programs that do not know that level. */
    public void learnFloor(int floor) {
        if (known.isPresent() && floor > known.get().floor()) {
            requireKnown(floor);
            known = known.map(it -> it.withFloor(floor));
        }
    }

    private void requireKnown(int floor) {
        if (!access.release().knows(floor)) {
            throw new Unavailable(
                    Charter.needsLaterRelease(floor, access.release().level()));
        }
    }

    public void learnHolders(List<Holder> holders) {
        if (!holders.isEmpty()) {
            replace(known.orElseThrow().withHolders(holders));
        }
    }

    void learnSites(Charter other) {
        if (!other.sites().stream().filter(other::has).allMatch(known.orElseThrow()::has)) {
            replace(known.orElseThrow().withSitesOf(other));
        }
    }

    private void replace(Charter after) {
        if (!after.equals(known.orElseThrow())) {
            known = Optional.of(after);
            listener.accept(after);
        }
    }

    /** Tells the listener whenever the catalog's holders change. */
    void onNewHolders(Consumer<Charter> other) {
        listener = listener.andThen(other);
    }
}
