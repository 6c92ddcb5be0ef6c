package dev.decant.protocol.documents;

import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.SharedRounds;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** What one server knows of {@link Losses}. A mark of fewer than there have been vouches for less, so late news is safe. */
public final class LossWatch {
    private static final Duration POLL = Duration.ofSeconds(1);

    private final Ports ports;
    private final SiteRegistry sites;
    private final LostWrites lost;
    private final SharedRounds<String, String, LostWrites.Reading> readings;
    private Losses known = Losses.NONE;

    LossWatch(Ports ports, SiteRegistry sites) {
        this.ports = ports;
        this.sites = sites;
        this.lost = new LostWrites(ports.metadata());
        this.readings = new SharedRounds<>(Integer.MAX_VALUE, (one, all) -> lost.read(sites, ports.metadata()::read));
    }

    public PeriodicTask routine() {
        return new PeriodicTask(
                ports,
                () -> POLL,
                () -> lost.read(sites, ports.metadata()::poll).thenAccept(it -> known = it.all()));
    }

    Version mark(Version version) {
        return known.mark(version);
    }

    /** Whether the lowest 24 bits of a new version's tag mean something. */
    public boolean isMarking() {
        return !known.equals(Losses.NONE);
    }

    /** By a reading that begins after this call: the view may rest on a retirement that no poll has found yet. */
    CompletableFuture<Boolean> haveSpared(String table, TableView view, DocumentVersion version) {
        return readings.join("", "").thenCompose(losses -> lost.haveSpared(losses, table, view.live(), version));
    }
}
