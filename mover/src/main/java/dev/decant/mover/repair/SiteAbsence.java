package dev.decant.mover.repair;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Whether a site seems to be away: the catalog cannot be settled, or some site's full repair is stuck. It only says when
 * repairs get stand-ins, so a wrong answer costs time or work.
 */
final class SiteAbsence {
    /** A row for each time that a mover has found a full repair stuck. Every site must hear, since a push goes one way. */
    private static final MetadataPartition STUCK =
            MetadataPartition.everywhere("stuck-repairs").keptFor(Duration.ofMinutes(2));

    private static final Duration TELL_EVERY = Duration.ofSeconds(30);

    private final Ports ports;
    private final Settings settings;
    private long settledAt;
    private long toldAt;
    private long allPresentAt;
    private boolean isCut;
    private boolean isRepairStuck;

    SiteAbsence(Ports ports, Settings settings) {
        this.ports = ports;
        this.settings = settings;
        this.settledAt = ports.loop().nanos();
        this.allPresentAt = settledAt;
        this.toldAt = settledAt - TELL_EVERY.toNanos();
    }

    boolean isSiteAway() {
        return (mayNeedStandIns() && isRepairStuck) || (hasThirdSite() && isCut && isLongAgo(settledAt));
    }

    boolean hasLasted(Duration time) {
        return isSiteAway() && ports.loop().nanos() - allPresentAt > time.toNanos();
    }

    boolean isLongAgo(long nanos) {
        return ports.loop().nanos() - nanos
                > 2 * settings.limits().repairRound().toNanos();
    }

    /** Gives whether a cut has healed. */
    boolean noteProbe(boolean hasSettled) {
        boolean hasHealed = isCut && hasSettled;
        isCut = !hasSettled;
        settledAt = hasSettled ? ports.loop().nanos() : settledAt;
        allPresentAt = isSiteAway() ? allPresentAt : ports.loop().nanos();
        return hasHealed;
    }

    void noteFailuresSince(long nanos) {
        if (!mayNeedStandIns() || !isLongAgo(nanos) || ports.loop().nanos() - toldAt < TELL_EVERY.toNanos()) {
            return;
        }
        toldAt = ports.loop().nanos();
        Async.bestEffort(ports.metadata().write(STUCK, List.of(rowOf(OrderRank.newId(ports.loop())))));
    }

    CompletableFuture<Void> listen() {
        return mayNeedStandIns()
                ? ports.metadata().read(STUCK, "", 1).thenAccept(rows -> isRepairStuck = !rows.isEmpty())
                : Async.done();
    }

    /** After a retirement one node that is down stops a repair, though two sites' quorums could still be brought together. */
    private boolean mayNeedStandIns() {
        return hasThirdSite()
                || (settings.sites().size() == 2 && !settings.retiredSites().isEmpty());
    }

    private boolean hasThirdSite() {
        return settings.sites().size() > 2;
    }

    private static MetadataRow rowOf(String id) {
        return new MetadataRow(id, 1, new byte[0]);
    }
}
