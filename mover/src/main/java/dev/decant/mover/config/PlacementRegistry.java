package dev.decant.mover.config;

import static java.util.stream.Collectors.joining;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The placements that {@code decant init} and operators have added, or closed since. This decides where new storages may go.
 * A storage itself says where it lies.
 */
public final class PlacementRegistry {
    public static final MetadataPartition PARTITION = MetadataPartition.everywhere("placements");

    private final Ports ports;
    private final Limits limits;
    private final PeriodicTask polling;
    private final Map<String, MetadataRow> stored = new TreeMap<>();
    private Map<String, Placement> known;
    private boolean loaded;
    private CompletableFuture<Void> lastLook = Async.done();
    private boolean isLookWaiting;

    public PlacementRegistry(Ports ports, Limits limits) {
        this.ports = ports;
        this.limits = limits;
        this.polling =
                new PeriodicTask(ports, () -> loaded ? limits.placementPoll() : limits.firstRetry(), this::refresh);
        known = merge();
    }

    /** The second one fetches a change that was lost on its way from another site. */
    public List<PeriodicTask> routines() {
        return List.of(polling, new PeriodicTask(ports, limits::slowPoll, this::settle));
    }

    public PeriodicTask routine() {
        return polling;
    }

    public boolean isLoaded() {
        return loaded;
    }

    public List<Placement> all() {
        return List.copyOf(known.values());
    }

    /** As far as this process has heard. No promise rests on it: a storage's groups say where it lies. */
    public boolean isIn(String placement, String site) {
        Placement found = known.get(placement);
        return found == null || found.isIn(site);
    }

    /** The names of those that take new storages. */
    public List<String> open() {
        return opened().map(Placement::name).toList();
    }

    /** The full name of the open placement that an operator means. */
    public Optional<String> resolve(String given) {
        if (!loaded) {
            throw new Unavailable("the placements have not been read yet");
        }
        return opened().filter(it -> it.isCalled(given)).map(Placement::name).findFirst();
    }

    /** The storage that the order of that rank makes, with the group of each of its shards. */
    public Storage newStorage(OrderRank rank, String placement, int shards) {
        Placement home = known.get(placement);
        return rank.newStorage(placement, shards).spreadOver(home == null ? List.of() : home.groups());
    }

    /** By a read that begins after this call, so that it knows of every closing that has returned. Callers share reads. */
    public CompletableFuture<Void> lookAgain() {
        if (!isLookWaiting) {
            isLookWaiting = true;
            lastLook = Async.bestEffort(lastLook).thenCompose(ended -> {
                isLookWaiting = false;
                return refresh();
            });
        }
        return lastLook;
    }

    /** Before a name is refused: it may have been added while this process could not look. */
    public CompletableFuture<Void> lookFor(Optional<String> given) {
        return loaded && given.filter(it -> resolve(it).isEmpty()).isPresent() ? lookAgain() : Async.done();
    }

    /** By a read that begins after this call. Every site is asked before a yes, as it may just have been added again. */
    public CompletableFuture<Boolean> isClosedNow(String name) {
        return lookAgain()
                .thenCompose(looked -> isClosed(name) ? settle() : Async.done())
                .thenApply(settled -> isClosed(name));
    }

    private boolean isClosed(String name) {
        return known.values().stream().anyMatch(it -> it.name().equals(name) && it.closed());
    }

    /** The open placement that is most like a closed one: by its short name, or else by its profile. It is in no further site. */
    public Optional<String> standInFor(String closed) {
        Placement model = known.getOrDefault(closed, new Placement(closed, false, true));
        return opened().filter(it -> model.sites().isEmpty() || it.hasSitesOf(model))
                .min(Comparator.<Placement, Boolean>comparing(it -> !it.hasSitesOf(model))
                        .thenComparing(it -> !it.isCalled(model.shortName()))
                        .thenComparing(it -> it.profile() != model.profile())
                        .thenComparing(Placement::isArchive))
                .map(Placement::name);
    }

    /** What to tell an operator whose name does not {@link #resolve}. */
    public String choices() {
        return "placement must be one of: " + opened().map(Placement::shortName).collect(joining(", "));
    }

    /** Refuses a short name that is in use on another ring, and another profile or other sites for groups that have been made. */
    public CompletableFuture<Void> requireCompatible(Placement wanted) {
        return settle().thenRun(() -> requireCompatible(wanted, known.values()));
    }

    public static void requireCompatible(Placement wanted, Collection<Placement> others) {
        others.stream()
                .filter(it -> it.name().equals(wanted.name())
                        ? it.cold() != wanted.cold()
                                || !it.bucket().equals(wanted.bucket())
                                || !it.sites().equals(wanted.sites())
                        : it.shortName().equals(wanted.shortName()) && !it.closed())
                .findFirst()
                .ifPresent(it -> {
                    throw new RequestRefused(
                            RequestRefused.Kind.CONFLICT,
                            "placement-exists",
                            "placement %s is, or was, %s on ring %s in %s: choose another name"
                                    .formatted(
                                            it.shortName(),
                                            it.isArchive()
                                                    ? "an archive in bucket " + it.bucket()
                                                    : "a " + it.profile() + " one",
                                            it.ring(),
                                            it.sites().isEmpty() ? "every site" : String.join(", ", it.sites())));
                });
    }

    /**
     * Needs every site, and is done when every process has had time to hear of it. The checks only tell the operator
     * about a rival, if there is one by then.
     */
    public CompletableFuture<Void> add(Placement placement) {
        return requireCompatible(placement)
                .thenCompose(settled -> write(List.of(placement)))
                .thenCompose(everywhere ->
                        Async.sleep(ports.loop(), limits.placementPoll().plus(limits.lately())))
                .thenCompose(heard -> requireCompatible(placement));
    }

    /**
     * Closes all that are so called, or one that had lost the name would get it. It then waits for the orders that have
     * just found the placement open.
     */
    public CompletableFuture<Void> close(String given) {
        return settle().thenCompose(settled -> write(known.values().stream()
                        .filter(it -> it.isCalled(given))
                        .map(Placement::close)
                        .toList()))
                .thenCompose(everywhere -> Async.sleep(ports.loop(), limits.lately()));
    }

    /** Only after {@link #settle}, so that the stamp is above that of every change that was acknowledged anywhere. */
    private CompletableFuture<Void> write(List<Placement> changed) {
        List<MetadataRow> rows = changed.stream()
                .map(it -> new MetadataRow(
                        it.name(),
                        stampOf(it.name()) + (it.closed() && closingOf(it.name()) > 0 ? 0 : 1),
                        it.toBytes()))
                .toList();
        return ports.metadata().write(PARTITION, rows).thenCompose(written -> settle());
    }

    /** Tells one closing of a placement from those before it was added again. A repeat keeps it. It is 0 unless it has been closed. */
    public long closingOf(String name) {
        MetadataRow row = stored.get(name);
        return row != null && Placement.of(name, row.value()).closed() ? row.stamp() : 0;
    }

    private long stampOf(String name) {
        return stored.containsKey(name) ? stored.get(name).stamp() : 0;
    }

    private Stream<Placement> opened() {
        return known.values().stream().filter(it -> !it.closed());
    }

    private CompletableFuture<Void> refresh() {
        return MetadataReads.all(ports, PARTITION, limits.partitionPageLines()).thenAccept(this::learn);
    }

    private CompletableFuture<Void> settle() {
        return MetadataReads.all(
                        (from, limit) -> ports.metadata().settle(PARTITION, from, limit), limits.partitionPageLines())
                .thenAccept(this::learn);
    }

    /** Reads may end out of order, so this keeps the row that the store would. */
    private void learn(List<MetadataRow> rows) {
        rows.forEach(row -> stored.merge(row.key(), row, BinaryOperator.maxBy(MetadataRow.PRECEDENCE)));
        known = merge();
        loaded = true;
    }

    /** Of open ones with one short name, the first by name has it. The rest count as closed. */
    private Map<String, Placement> merge() {
        Map<String, Placement> all = new LinkedHashMap<>();
        stored.forEach((name, row) -> all.put(name, Placement.of(name, row.value())));
        Set<String> taken = new HashSet<>();
        all.replaceAll((name, it) -> it.closed() || taken.add(it.shortName()) ? it : it.close());
        return new TreeMap<>(all);
    }
}
