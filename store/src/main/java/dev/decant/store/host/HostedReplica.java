package dev.decant.store.host;

import dev.decant.protocol.documents.LostWrites;
import dev.decant.store.catalog.SiteAdder;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Term;
import dev.decant.store.format.Voice;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.replica.Replica;
import dev.decant.store.replica.Roster;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One of a node's replicas, and what the node tells it of the cluster. */
final class HostedReplica implements Roster {
    private final Holder self;
    private final StoreClient store;
    private final SiteLease lease;
    private final RollCall rollCall;
    private final BooleanSupplier hasSeenFounding;
    private final BooleanSupplier isRemoved;
    private final Predicate<HostedReplica> isNewAndUnused;
    private final Replica replica;
    private Group group;
    private OptionalLong runToldToGoOn = OptionalLong.empty();
    private boolean isNextRunTold;
    private boolean owesAdmission;

    HostedReplica(
            Holder self,
            Group group,
            StoreClient store,
            SiteLease lease,
            RollCall rollCall,
            BooleanSupplier hasSeenFounding,
            BooleanSupplier isRemoved,
            Predicate<HostedReplica> isNewAndUnused,
            Function<Roster, Replica> make) {
        this.self = self;
        this.group = group;
        this.store = store;
        this.lease = lease;
        this.rollCall = rollCall;
        this.hasSeenFounding = hasSeenFounding;
        this.isRemoved = isRemoved;
        this.isNewAndUnused = isNewAndUnused;
        this.replica = make.apply(this);
    }

    Holder self() {
        return self;
    }

    Replica replica() {
        return replica;
    }

    List<Integer> unmetSeats() {
        List<Term> terms = replica.current().map(it -> it.voice().terms()).orElse(List.of());
        return IntStream.range(0, Math.min(terms.size(), group.seats()))
                .filter(seat -> terms.get(seat).equals(Term.NONE))
                .boxed()
                .toList();
    }

    void goOn() {
        runToldToGoOn = joiningRun();
        isNextRunTold = replica.current().isEmpty();
    }

    /** The word was about one join, and must not excuse a later one. */
    void forgetWordOnceJoined() {
        if (!isToldToGoOn()) {
            runToldToGoOn = OptionalLong.empty();
        }
    }

    private OptionalLong joiningRun() {
        return replica.current().map(LocalReplica::voice).filter(it -> !it.voting()).stream()
                .mapToLong(Voice::run)
                .findFirst();
    }

    @Override
    public long cluster() {
        return charter().cluster();
    }

    @Override
    public Group group() {
        group = store.directory().remember(group);
        return group;
    }

    @Override
    public CompletableFuture<Group> readGroup() {
        return Group.isCatalog(group.id())
                ? store.catalogHolders().readFromSeats(group.id())
                : store.directory().readGroup(group.id());
    }

    @Override
    public CompletableFuture<Void> admit() {
        owesAdmission = true;
        return store.directory().record(self.admit()).thenRun(() -> owesAdmission = false);
    }

    @Override
    public CompletableFuture<Void> recordLoss() {
        return new LostWrites(store.metadata()).recordIn(Group.nameOf(group.id()), self.site());
    }

    @Override
    public boolean owesAdmission() {
        return owesAdmission;
    }

    @Override
    public boolean isRemoved() {
        return isRemoved.getAsBoolean();
    }

    @Override
    public List<String> otherSites() {
        return group().sites().stream().filter(store.charters()::isPartner).toList();
    }

    @Override
    public boolean hears(String site) {
        return site.equals(self.site()) || (lease.holds() && !store.charters().shutsOut(site));
    }

    @Override
    public boolean isToldToGoOn() {
        if (isNextRunTold) {
            goOn();
        }
        return runToldToGoOn.isPresent() && runToldToGoOn.equals(joiningRun());
    }

    @Override
    public boolean isFirstRunEver() {
        return (hasSeenFounding.getAsBoolean() || store.charters().wasOutside()) && !replica.hasRunBefore();
    }

    @Override
    public boolean isNewAndUnused() {
        return isNewAndUnused.test(this);
    }

    @Override
    public CompletableFuture<Boolean> isSiteNewTo(String other) {
        return new SiteAdder(store).isNewTo(other, group());
    }

    @Override
    public CompletableFuture<LogVector> callWitnesses(LogVector reached) {
        return rollCall.callAll(this, reached);
    }

    @Override
    public Duration shutAfterDoubt() {
        Duration longest = store.access().lease();
        boolean mayHaveForgotten = !hasSeenFounding.getAsBoolean() || replica.hasRunBefore();
        return mayHaveForgotten && group.id() == charter().catalogOf(self.site())
                ? longest.plus(longest.dividedBy(5))
                : Duration.ZERO;
    }

    private Charter charter() {
        return store.charters().known().orElseThrow();
    }
}
