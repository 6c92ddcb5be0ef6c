package dev.decant.core.move;

import dev.decant.core.Event;
import dev.decant.core.Safeguard;
import dev.decant.core.Settings;
import dev.decant.core.copy.Crew;
import dev.decant.core.copy.Governor;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Routine;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import dev.decant.core.row.Storage;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes a retired storage, and once more later for writes that were still on their way. */
public final class Purge implements Purger {
    /** Storages that await their second purge, by the time at which it is due. */
    private static final Sheet GRAVES = Sheet.ofSite("graves");

    private static final int GRAVES_PER_VISIT = 256;

    private final Ports ports;
    private final Settings settings;
    private final Crew crew;
    private final Governor governor;
    private final StorageEraser eraser;
    private final Routine visits;

    public Purge(Ports ports, Settings settings, Crew crew, Governor governor) {
        this.governor = governor;
        this.ports = ports;
        this.settings = settings;
        this.crew = crew;
        this.eraser = new StorageEraser(ports, settings.limits());
        this.visits = new Routine(ports, settings.limits()::roundRest, this::visitGraves);
    }

    public Routine routine() {
        return visits;
    }

    /** The first site writes tombstones unasked, for the rows that no quorum shows. The others only if they see rows. */
    @Override
    public CompletableFuture<Void> purge(String subject, Storage storage, boolean first) {
        long due =
                ports.loop().wallMicros() + settings.limits().secondPurgeAfter().toMillis() * 1000;
        Line grave = new Line(HexFormat.of().toHexDigits(due) + storage.id(), 1, encode(storage));
        // Paced, as a handshake that outwaits a lease lets hundreds of tables go on at once.
        return governor.opening()
                .thenCompose(paid -> eraser.erase(storage, first))
                .thenCompose(found -> ports.ledger().write(GRAVES, List.of(grave)))
                .thenRun(() -> ports.witness().saw(Event.STORAGE_PURGED, subject, storage.toString()));
    }

    private CompletableFuture<Void> visitGraves() {
        String now = HexFormat.of().toHexDigits(ports.loop().wallMicros());
        return ports.ledger().read(GRAVES, "", GRAVES_PER_VISIT).thenCompose(graves -> {
            List<Line> due = graves.stream()
                    .filter(grave -> grave.key().compareTo(now) < 0 && crew.owns(grave.key()))
                    .toList();
            return Async.forEach(due, 1, grave -> Async.bestEffort(purgeAgain(grave)));
        });
    }

    private CompletableFuture<Void> purgeAgain(Line grave) {
        Storage storage = Wire.read(grave.value(), Wire.In::storage);
        boolean gone = !settings.placements().open().contains(storage.placement());
        CompletableFuture<Boolean> found =
                Safeguard.PURGE_AGAIN.holds() ? eraser.erase(storage, false) : CompletableFuture.completedFuture(false);
        return (gone ? found.exceptionally(failure -> false) : found).thenCompose(stragglers -> {
            if (stragglers) {
                ports.witness().saw(Event.STRAGGLERS_PURGED, "", storage.toString());
            }
            visits.hurry();
            return ports.ledger().erase(GRAVES, grave.key(), grave.key(), grave.stamp());
        });
    }

    private static byte[] encode(Storage storage) {
        return Wire.out().storage(storage).seal();
    }
}
