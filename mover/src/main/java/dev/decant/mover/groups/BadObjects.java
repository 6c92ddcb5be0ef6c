package dev.decant.mover.groups;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.ArchiveCalls;
import dev.decant.store.transfer.ArchiveCalls.Damage;
import dev.decant.store.transfer.ArchiveCalls.Donor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Has this site's replicas mend the bad objects that one of them reports. It offers each the table's other copies here, then its
 * neighbours, and then the other sites. The replica itself judges whether a donor has all that it lacks.
 */
final class BadObjects {
    private static final int SHARDS_AT_ONCE = 4;

    /** What nothing can mend takes up only a small share of the replicas' time. */
    private static final int RESTS_FOR_A_TRY = 4;

    private record Source(Storage copy, String site) {}

    private final Ports ports;
    private final Settings settings;
    private final Catalog catalog;
    private final Copies copies;
    private final Replicas replicas;
    private final Set<Shard> underWay = new HashSet<>();
    private final ConcurrencyLimiter turns = new ConcurrencyLimiter(() -> SHARDS_AT_ONCE);

    BadObjects(Ports ports, Settings settings, Catalog catalog, Copies copies) {
        this.ports = ports;
        this.settings = settings;
        this.catalog = catalog;
        this.copies = copies;
        this.replicas = copies.replicas();
    }

    /** It only begins the work. A replica reports what is left in each of its inventories. */
    void notice(Damage damage) {
        if (replicas.store().level().hasReached(FormatLevel.V7) && underWay.add(damage.shard())) {
            Async.detach(turns.pass(() -> {
                long began = ports.loop().nanos();
                return Async.call(() -> mend(damage))
                        .whenComplete((mended, failure) -> ports.loop()
                                .after(
                                        Duration.ofNanos(
                                                failure == null
                                                        ? 0
                                                        : Math.min(
                                                                RESTS_FOR_A_TRY
                                                                        * (ports.loop()
                                                                                        .nanos()
                                                                                - began),
                                                                settings.limits()
                                                                        .slowPoll()
                                                                        .toNanos())),
                                        () -> underWay.remove(damage.shard())));
            }));
        }
    }

    private CompletableFuture<Void> mend(Damage damage) {
        String id = damage.shard().storage();
        return copies.owners()
                .of(id)
                .thenCompose(owner -> owner.isEmpty()
                        ? Async.done()
                        : catalog.load(owner.get().table())
                                .thenCompose(facts -> Async.forEach(
                                        LostShards.readable(facts),
                                        1,
                                        incarnation -> Async.forEach(
                                                incarnation.storages(settings.sites()).stream()
                                                        .filter(it -> it.id().equals(id))
                                                        .toList(),
                                                1,
                                                archive -> mend(damage, incarnation, archive)))));
    }

    /** One after the other: the first mostly puts an object that the others then find, and the site keeps one copy. */
    private CompletableFuture<Void> mend(Damage damage, TableIncarnation incarnation, Storage archive) {
        List<Throwable> failures = new ArrayList<>();
        return replicas.answering(settings.site(), damage.shard())
                .thenCompose(answers -> Async.forEach(
                        answers,
                        1,
                        it -> mend(it.from(), damage, incarnation, archive)
                                .handle((mended, failure) -> failure != null && failures.add(failure))))
                .thenCompose(
                        tried -> failures.isEmpty() ? Async.done() : CompletableFuture.failedFuture(failures.get(0)));
    }

    private CompletableFuture<Void> mend(Holder holder, Damage damage, TableIncarnation incarnation, Storage archive) {
        boolean isCopiedEverywhere =
                incarnation.orders().stream().anyMatch(it -> it.order().targets(archive) && it.reached(Step.CONSISTENT))
                        || incarnation.primary().equals(Optional.of(archive));
        long floor = incarnation.orders().stream()
                .map(OrderState::order)
                .filter(it -> it.collects() && it.rank().made(archive))
                .mapToLong(Order::markerFloor)
                .max()
                .orElse(0);
        Function<List<Donor>, CompletableFuture<Void>> order = donors -> replicas.errands()
                .run(
                        holder,
                        ArchiveCalls.MEND,
                        new ArchiveCalls.MendObjects(
                                damage,
                                donors,
                                isCopiedEverywhere,
                                floor,
                                areOlder(donors, archive) ? 0 : incarnation.markerFloor()),
                        () -> true)
                .thenAccept(mended -> {});
        // The object may be back. If the bucket or the replica is away, no donor would help.
        return order.apply(List.of()).exceptionallyCompose(failure -> {
            CompletableFuture<Void> tried = CompletableFuture.failedFuture(failure);
            if (Unavailable.Reason.of(failure) == Unavailable.Reason.BAD_OBJECT) {
                for (Source source : sourcesOf(incarnation, archive)) {
                    tried = orElse(tried, () -> mendFrom(source, holder, damage.shard(), order));
                }
            }
            return tried;
        });
    }

    /** An earlier copy has every marker that the archive's fill brought. */
    private static boolean areOlder(List<Donor> donors, Storage archive) {
        return donors.stream().allMatch(it -> it.shard().storage().compareTo(archive.id()) < 0);
    }

    private List<Source> sourcesOf(TableIncarnation incarnation, Storage archive) {
        Stream<Source> otherCopies = incarnation.storages(settings.sites()).stream()
                .filter(it ->
                        !it.equals(archive) && !it.runs().isEmpty() && !mayLackMarkersOf(archive, it, incarnation))
                .map(it -> new Source(it, settings.site()));
        Stream<Source> twins = settings.sitesOf(archive).stream()
                .sorted(Comparator.comparing(site -> !site.equals(settings.site())))
                .map(site -> new Source(archive, site));
        return Stream.concat(otherCopies, twins).toList();
    }

    /** No lineage tells that a later copy has collected. Only from its {@code mirroring} on does the table do without those markers. */
    private static boolean mayLackMarkersOf(Storage archive, Storage copy, TableIncarnation incarnation) {
        return incarnation.orders().stream()
                .filter(it -> it.order().collects()
                        && !it.reached(Step.MIRRORING)
                        && it.rank().isAboveMakerOf(archive))
                .anyMatch(it -> !it.rank().isAboveMakerOf(copy));
    }

    private CompletableFuture<Void> mendFrom(
            Source source, Holder holder, Shard shard, Function<List<Donor>, CompletableFuture<Void>> order) {
        return Async.map(
                        Copies.shardsWithin(source.copy, shard.range()),
                        other -> replicas.answering(source.site, other)
                                .thenApply(answers -> answers.stream()
                                        .filter(it -> it.body().isFilled())
                                        .map(it -> new Donor(other, it.from()))
                                        .filter(it -> !it.equals(new Donor(shard, holder)))
                                        .toList()))
                .thenCompose(byShard -> {
                    CompletableFuture<Void> tried =
                            CompletableFuture.failedFuture(new Unavailable("a replica of " + source.copy));
                    int turns = byShard.contains(List.<Donor>of())
                            ? 0
                            : byShard.stream().mapToInt(List::size).max().orElse(0);
                    for (int turn = 0; turn < turns; turn++) {
                        int nth = turn;
                        tried = orElse(
                                tried,
                                () -> order.apply(byShard.stream()
                                        .map(it -> it.get(nth % it.size()))
                                        .toList()));
                    }
                    return tried;
                });
    }

    private static CompletableFuture<Void> orElse(
            CompletableFuture<Void> tried, Supplier<CompletableFuture<Void>> next) {
        return tried.exceptionallyCompose(failure -> Async.cause(failure) instanceof Unavailable ? next.get() : tried);
    }
}
