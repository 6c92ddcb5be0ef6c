package dev.decant.upgrade.plugin;

import dev.decant.mover.config.Settings;
import dev.decant.mover.copy.ChunkCopier;
import dev.decant.mover.copy.PassRunner;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.operations.role.MoverPlugin;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.move.RangePass;
import dev.decant.protocol.move.StepWork;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.SiteFence;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.server.UpgradeStage;
import dev.decant.server.UpgradeWatch;
import dev.decant.upgrade.cql.RingFence;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** A mover's share of the copying. The sites divide the storages, and then a site's movers. Whoever finds all copied ends the upgrade. */
final class StorageCopies implements MoverPlugin {
    private static final int AT_ONCE = 16;
    private static final Duration SHORTEST_REST = Duration.ofSeconds(1);

    /** The list may be long, so it is read for at most this part of the time. */
    private static final int REST_PER_READ = 20;

    private final Ports ports;
    private final Settings settings;
    private final OldStorages storages;
    private final UpgradeWatch watch;
    private final RingChunks chunks;
    private final RingFence oldFence;
    private final ConcurrencyLimiter turns = new ConcurrencyLimiter(() -> AT_ONCE);
    private final Set<String> queued = new HashSet<>();
    private final Set<String> running = new HashSet<>();
    private final Map<String, String> failures = new LinkedHashMap<>();
    private Duration rest = SHORTEST_REST;

    @SuppressWarnings("NullAway.Init") // the mover asks for the routines before it does anything
    private PassRunner passes;

    StorageCopies(
            Ports ports,
            Settings settings,
            OldStorages storages,
            UpgradeWatch watch,
            RingChunks chunks,
            RingFence oldFence) {
        this.ports = ports;
        this.settings = settings;
        this.storages = storages;
        this.watch = watch;
        this.chunks = chunks;
        this.oldFence = oldFence;
    }

    @Override
    public Optional<ChunkCopier> copierOf(RangePass pass) {
        return chunks.of(pass);
    }

    @Override
    public StepWork around(StepWork work) {
        return new StepsAfterCopy(work, this::requireCopied);
    }

    @Override
    public SiteFence around(SiteFence fence) {
        return new BothFences(ports.loop(), fence, oldFence::require, this::isOver);
    }

    @Override
    public List<PeriodicTask> routines(MoverMembership membership, PassRunner runner) {
        passes = runner;
        List<PeriodicTask> routines = List.of(
                new PeriodicTask(ports, () -> rest, () -> isOver() ? Async.done() : queue(membership)),
                new PeriodicTask(ports, () -> SHORTEST_REST, () -> isOver() ? Async.done() : report()));
        Async.detach(whenWhole().thenRun(() -> routines.forEach(PeriodicTask::stop)));
        return routines;
    }

    @Override
    public CompletableFuture<Void> whenWhole() {
        return watch.when(UpgradeStage.DONE);
    }

    private boolean isOver() {
        return watch.hasReached(UpgradeStage.DONE);
    }

    private CompletableFuture<Void> queue(MoverMembership membership) {
        long began = ports.loop().nanos();
        return storages.all().thenCompose(all -> {
            rest = SHORTEST_REST.plusNanos(REST_PER_READ * (ports.loop().nanos() - began));
            List<OldStorages.Entry> left =
                    all.stream().filter(it -> it.copied().isEmpty()).toList();
            failures.keySet()
                    .retainAll(left.stream().map(it -> it.storage().id()).collect(Collectors.toSet()));
            for (OldStorages.Entry entry : left) {
                String id = entry.storage().id();
                BooleanSupplier isOwn = () -> isOfThisSite(entry) && membership.owns(id);
                if (isOwn.getAsBoolean() && queued.add(id)) {
                    Async.whenEnded(turns.pass(() -> copy(entry, isOwn)), (ended, failure) -> queued.remove(id));
                }
            }
            return left.isEmpty() ? UpgradeStage.DONE.record(ports.metadata()) : Async.done();
        });
    }

    private boolean isOfThisSite(OldStorages.Entry entry) {
        return entry.siteAmong(settings.sites()).equals(settings.site());
    }

    /** It never fails: the next round tries again. */
    private CompletableFuture<Void> copy(OldStorages.Entry entry, BooleanSupplier wanted) {
        String id = entry.storage().id();
        if (!wanted.getAsBoolean() || !running.add(id)) {
            return Async.done();
        }
        return storages.uncopied(entry.storage())
                .thenCompose(still -> still.isEmpty()
                        ? Async.done()
                        : passes.run(RingChunks.passOf(entry), wanted)
                                .thenCompose(totals -> storages.record(entry.copiedAs(totals))))
                .handle((copied, failure) -> {
                    running.remove(id);
                    failures.remove(id);
                    if (failure != null && wanted.getAsBoolean()) {
                        PeriodicTask.reportIfBug(ports, entry.table(), failure);
                        failures.put(
                                id,
                                "table " + entry.table() + ": "
                                        + Async.cause(failure).getMessage());
                    }
                    return null;
                });
    }

    /** A table that an order waits for goes before the others. */
    private CompletableFuture<Void> requireCopied(TableIncarnation table) {
        List<Storage> asked = isOver() ? List.of() : table.storages(settings.sites());
        return Async.map(asked, storages::uncopied).thenAccept(found -> {
            List<OldStorages.Entry> left =
                    found.stream().flatMap(Optional::stream).toList();
            left.forEach(entry -> Async.detach(copy(entry, () -> isOfThisSite(entry))));
            if (!left.isEmpty()) {
                throw new Unavailable("the upgrade to copy this table from Cassandra");
            }
        });
    }

    private CompletableFuture<Void> report() {
        String obstacle = failures.values().stream()
                .findFirst()
                .or(() -> running.isEmpty() ? Optional.empty() : passes.obstacle())
                .orElse("");
        return new CopyReport(settings.site(), passes.copiedBytes(), obstacle).publish(ports, settings.name());
    }
}
