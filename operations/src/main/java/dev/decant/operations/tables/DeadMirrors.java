package dev.decant.operations.tables;

import dev.decant.mover.config.Durations;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.Copies;
import dev.decant.operations.plan.UsageReader;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.Bugs;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.format.Shard;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Cancels a move whose mirror has had no quorum in this site for long, or none that can read its objects, while clients ask for its table. From {@code mirroring} on they need
 * both copies, and the cancel frees them of the dead one. The time counts only while the old copy serves and every site answers, so
 * neither a cut nor this mover's own trouble cancels anything.
 */
public final class DeadMirrors {
    private static final int AT_ONCE = 64;

    /**
     * Ways to look at a copy in this site, which fail without a quorum.
     *
     * @param reads also fails for an archive that cannot read its objects
     */
    public record Probes(
            Function<Long, CompletableFuture<?>> answers,
            Function<Shard, CompletableFuture<?>> serves,
            Function<Storage, CompletableFuture<?>> reads) {}

    private static final class Watched {
        final Order move;
        final Storage source;

        /** Most moves are promoted before their second round, and are never looked at. */
        boolean isNew = true;

        boolean isLooking;
        int failedLooks;
        long deadSinceNanos;
        long deadSinceMicros;

        Watched(Order move, Storage source) {
            this.move = move;
            this.source = source;
        }
    }

    private final Ports ports;
    private final Settings settings;
    private final Probes probes;
    private final Catalog catalog;
    private final UsageReader usage;
    private final MoveCommands moves;
    private final Predicate<String> owns;
    private final Map<String, Watched> watched = new LinkedHashMap<>();
    private final ConcurrencyLimiter gate = new ConcurrencyLimiter(() -> AT_ONCE);

    public DeadMirrors(
            Ports ports,
            Settings settings,
            Probes probes,
            UsageReader usage,
            MoveCommands moves,
            Predicate<String> owns) {
        this.ports = ports;
        this.settings = settings;
        this.probes = probes;
        this.catalog = new Catalog(ports, settings.limits());
        this.usage = usage;
        this.moves = moves;
        this.owns = owns;
    }

    /** Only a move is cancelled, and never a cancel or a rollback. A site without replicas of the mirror leaves it to their host. */
    public void notice(TableFacts facts) {
        Optional<TableIncarnation> mirroring = facts.current()
                .filter(it -> it.top().order().kind() == Order.Kind.MOVE
                        && it.top().reached(Step.MIRRORING)
                        && !it.top().reached(Step.PROMOTED)
                        && it.primary().isPresent()
                        && settings.sitesOf(it.top().order().target().orElseThrow())
                                .contains(settings.site()));
        watched.compute(
                facts.table(),
                (table, known) -> mirroring
                        .map(it -> known != null && known.move.equals(it.top().order())
                                ? known
                                : new Watched(it.top().order(), it.primary().orElseThrow()))
                        .orElse(null));
    }

    public PeriodicTask routine() {
        return new PeriodicTask(ports, () -> settings.limits().lately().multipliedBy(2), () -> {
            watched.keySet().removeIf(owns.negate());
            // Tables share their groups, and so the answers of one round.
            Map<Long, CompletableFuture<Boolean>> answers = new HashMap<>();
            new LinkedHashMap<>(watched).forEach((table, it) -> {
                if (!it.isNew && !it.isLooking) {
                    it.isLooking = true;
                    Async.detach(look(table, it, answers).whenComplete((looked, failure) -> {
                        it.isLooking = false;
                        it.failedLooks = failure == null ? it.failedLooks : 0;
                    }));
                }
                it.isNew = false;
            });
            return Async.done();
        });
    }

    private CompletableFuture<Void> look(String table, Watched it, Map<Long, CompletableFuture<Boolean>> answers) {
        long nanos = ports.loop().nanos();
        long micros = usage.micros();
        Storage mirror = it.move.target().orElseThrow();
        return Async.map(
                        mirror.runs().stream()
                                .map(Storage.Run::group)
                                .distinct()
                                .toList(),
                        group -> answers.computeIfAbsent(group, this::answers))
                .thenCompose(all -> all.contains(false)
                        ? CompletableFuture.completedFuture(false)
                        : passes(() -> probes.reads.apply(mirror)))
                .thenCompose(isAlive -> {
                    if (isAlive) {
                        it.failedLooks = 0;
                        return Async.done();
                    }
                    return Copies.forEachShard(
                                    it.source,
                                    shard -> gate.pass(
                                            () -> probes.serves.apply(shard).thenApply(served -> true)))
                            .thenCompose(served -> gate.pass(
                                    () -> probes.reads.apply(it.source).thenApply(read -> true)))
                            .thenCompose(read -> catalog.settle(table))
                            .thenCompose(facts -> {
                                notice(facts);
                                it.deadSinceNanos = it.failedLooks == 0 ? nanos : it.deadSinceNanos;
                                it.deadSinceMicros = it.failedLooks++ == 0 ? micros : it.deadSinceMicros;
                                return isOverdue(it) ? cancelIfUsed(table, it, mirror) : Async.done();
                            });
                });
    }

    /** One look can take all of that time, if this mover is paused in it. */
    private boolean isOverdue(Watched it) {
        return it.failedLooks > 2
                && ports.loop().nanos() - it.deadSinceNanos
                        >= settings.limits().deadMirrorPatience().toNanos();
    }

    private CompletableFuture<Boolean> answers(long group) {
        return passes(() -> probes.answers.apply(group));
    }

    private CompletableFuture<Boolean> passes(Supplier<CompletableFuture<?>> probe) {
        return gate.pass(() -> probe.get().handle((answer, failure) -> {
            if (failure != null) {
                Bugs.reportIfBug(failure);
            }
            return failure == null;
        }));
    }

    private CompletableFuture<Void> cancelIfUsed(String table, Watched it, Storage mirror) {
        String cause = "its mirror on placement %s had no quorum in %s for %s"
                .formatted(
                        PlacementName.shorten(mirror.placement()),
                        settings.site(),
                        Durations.format(settings.limits().deadMirrorPatience()));
        return usage.mayBeUsedSince(table, it.deadSinceMicros)
                .thenCompose(
                        isUsed -> isUsed ? moves.cancelForBatch(table, it.move, Order.UNASKED + cause) : Async.done())
                // A mover has nobody to pass a refusal on to, and looks again.
                .exceptionallyCompose(failure -> Async.cause(failure) instanceof RequestRefused
                        ? Async.done()
                        : CompletableFuture.failedFuture(failure));
    }
}
