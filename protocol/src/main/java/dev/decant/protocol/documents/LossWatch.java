package dev.decant.protocol.documents;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.lease.ServerRegistry;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.SharedRounds;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** What one server knows of {@link Losses}. A mark of fewer than there have been vouches for less, so late news is safe. */
public final class LossWatch {
    /** Ends the run of a server that takes marked reservations. Others refuse them. */
    public static final String TAKES_MARKS = "m";

    private static final Duration POLL = Duration.ofSeconds(1);
    private static final int POLLS_FOR_A_ROSTER = 10;

    private final Ports ports;
    private final SiteRegistry sites;
    private final LostWrites lost;
    private final ServerRegistry servers;
    private final SharedRounds<String, String, LostWrites.Reading> readings;
    private Losses known = Losses.NONE;
    private boolean allTakeMarks;
    private long polls;

    LossWatch(Ports ports, ProtocolLimits limits, SiteRegistry sites) {
        this.ports = ports;
        this.sites = sites;
        this.lost = new LostWrites(ports.metadata());
        this.servers = new ServerRegistry(ports, limits);
        this.readings = new SharedRounds<>(Integer.MAX_VALUE, (one, all) -> lost.read(sites, ports.metadata()::read));
    }

    public PeriodicTask routine() {
        return new PeriodicTask(
                ports,
                () -> POLL,
                () -> lost.read(sites, ports.metadata()::poll).thenCompose(it -> learn(it.all())));
    }

    private CompletableFuture<Void> learn(Losses losses) {
        boolean isRosterDue = !losses.equals(Losses.NONE) && polls++ % POLLS_FOR_A_ROSTER == 0;
        return (isRosterDue ? readRoster() : Async.done()).thenRun(() -> known = allTakeMarks ? losses : Losses.NONE);
    }

    /** A silent server counts too, as it may only be paused. And one that has been forgotten may return. */
    private CompletableFuture<Void> readRoster() {
        return servers.read()
                .thenAccept(all ->
                        allTakeMarks = all.stream().allMatch(it -> it.run().endsWith(TAKES_MARKS)));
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
