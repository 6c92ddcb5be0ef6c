package dev.decant.server;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.server.http.Routes;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link UpgradeStage}, as one server or mover knows it. A process that does not know the old rings never gets past an
 * unfinished upgrade, as it would take a table that is still on them for an empty one.
 */
public final class UpgradeWatch implements Routes.Gate {
    private static final Logger LOG = LoggerFactory.getLogger("upgrade");
    private static final Duration FIRST_RETRY = Duration.ofMillis(50);
    private static final Duration EVERY = Duration.ofSeconds(1);

    private final MetadataStore metadata;
    private final boolean knowsOldRings;
    private final PeriodicTask polling;
    private final Map<UpgradeStage, CompletableFuture<Void>> awaited = new EnumMap<>(UpgradeStage.class);
    private @Nullable UpgradeStage stage;

    public UpgradeWatch(Ports ports, boolean knowsOldRings) {
        this.metadata = ports.metadata();
        this.knowsOldRings = knowsOldRings;
        this.polling = new PeriodicTask(ports, () -> stage == null ? FIRST_RETRY : EVERY, this::refresh);
    }

    void start() {
        polling.start();
    }

    public boolean hasReached(UpgradeStage wanted) {
        return stage != null && stage.hasReached(knowsOldRings ? wanted : UpgradeStage.DONE);
    }

    public CompletableFuture<Void> when(UpgradeStage wanted) {
        return hasReached(wanted) ? Async.done() : awaited.computeIfAbsent(wanted, any -> new CompletableFuture<>());
    }

    public CompletableFuture<Void> refresh() {
        return UpgradeStage.read(metadata)
                // With old rings, a catalog without a stage is one that the upgrade has yet to come to.
                .thenAccept(found -> learn(found.orElse(knowsOldRings ? UpgradeStage.BEGUN : UpgradeStage.DONE)));
    }

    /** Refuses what this stage does not allow. Until the catalog answers, a call fails by itself. */
    @Override
    public void admit(boolean isOperatorAction) {
        if ((stage != null || knowsOldRings)
                && !hasReached(isOperatorAction ? UpgradeStage.COPYING : UpgradeStage.CONVERTED)) {
            throw new Unavailable(obstacle());
        }
    }

    @Override
    public boolean mayLackOrders() {
        return knowsOldRings && !hasReached(UpgradeStage.COPYING);
    }

    private void learn(UpgradeStage found) {
        if (stage != null && found.code() <= stage.code()) {
            return;
        }
        stage = found;
        if (!hasReached(UpgradeStage.COPYING)) {
            LOG.warn(obstacle());
        }
        if (found == UpgradeStage.DONE) {
            polling.stop();
        }
        List.copyOf(awaited.keySet()).stream()
                .filter(this::hasReached)
                .forEach(it -> requireNonNull(awaited.remove(it)).complete(null));
    }

    private String obstacle() {
        if (stage == UpgradeStage.ABANDONED) {
            return "the upgrade to this cluster was abandoned: run the earlier release";
        }
        if (!knowsOldRings) {
            return "an upgrade is under way, so this process needs the old rings as \"storage\" in its configuration: see docs/upgrading.md";
        }
        return hasReached(UpgradeStage.CONVERTED)
                ? "operators' commands and movers wait until decant upgrade has shut out the earlier release"
                : "nothing is served until decant upgrade has copied the catalog";
    }
}
