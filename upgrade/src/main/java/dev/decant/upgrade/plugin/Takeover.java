package dev.decant.upgrade.plugin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.mover.config.Settings;
import dev.decant.operations.role.MoverPlugin;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.server.UpgradePlugin;
import dev.decant.server.UpgradeStage;
import dev.decant.server.UpgradeWatch;
import dev.decant.store.catalog.StoreClient;
import dev.decant.upgrade.cql.RingClient;
import dev.decant.upgrade.cql.RingFence;
import dev.decant.upgrade.cql.RingsConfig;
import dev.decant.wire.process.NettyLoop;
import java.time.Duration;

/** The plug-in. It lets go of the old rings when the upgrade is done, so that no process has to restart for that. */
public final class Takeover implements UpgradePlugin {
    @Override
    public Attachment attach(JsonNode storage, NettyLoop loop, StoreClient store, Ports own, UpgradeWatch watch) {
        RingsConfig config = RingsConfig.of(storage);
        if (!config.site().equals(store.access().site())) {
            throw new IllegalArgumentException("give storage the same site as the process");
        }
        RingClient rings = new RingClient(config, loop);
        OldStorages storages = new OldStorages(own.metadata());
        // Requests that began on both stores may end first.
        Async.detach(watch.when(UpgradeStage.DONE).thenRun(() -> loop.after(Duration.ofMinutes(1), rings::close)));
        LateDeletions lateDeletions = new LateDeletions(
                loop, own.metadata()::read, rings::readCatalog, () -> watch.hasReached(UpgradeStage.COPYING));
        Ports ports = new Ports(
                loop,
                new BothCatalogs(own.metadata(), rings::readCatalog, lateDeletions, watch),
                new MirroredRows(
                        own,
                        new OldRows(rings.rows()),
                        storages,
                        lateDeletions,
                        () -> watch.hasReached(UpgradeStage.DONE)),
                own.capacity(),
                own.wakeup(),
                own.events());
        return new Attachment() {
            @Override
            public Ports ports() {
                return ports;
            }

            @Override
            public MoverPlugin mover(Settings settings) {
                return new StorageCopies(
                        own,
                        settings,
                        storages,
                        watch,
                        new RingChunks(store, settings, rings.rows()),
                        new RingFence(config));
            }
        };
    }
}
