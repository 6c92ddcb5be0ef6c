package dev.decant.mover.purge;

import dev.decant.mover.config.Settings;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.mover.pacing.Pacer;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.move.StoragePurger;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.RecordCodec;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes a retired storage, and once more later for writes that were still on their way. */
public final class TwoPassPurger implements StoragePurger {
    /** Storages that await their second purge, by the time at which it is due. */
    private static final MetadataPartition SECOND_PURGES = MetadataPartition.ofSite("graves");

    private static final int ENTRIES_PER_POLL = 256;

    private final Ports ports;
    private final Settings settings;
    private final MoverMembership membership;
    private final Pacer pacer;
    private final StorageEraser eraser;
    private final MissedPurges missed;
    private final PeriodicTask polls;

    public TwoPassPurger(Ports ports, Settings settings, MoverMembership membership, Pacer pacer) {
        this.pacer = pacer;
        this.ports = ports;
        this.settings = settings;
        this.membership = membership;
        this.eraser = new StorageEraser(ports, settings.limits());
        this.missed = new MissedPurges(ports, settings, membership, storage -> erase(storage, true));
        this.polls = new PeriodicTask(
                ports, settings.limits()::roundRest, () -> runDueSecondPurges().thenCompose(ran -> missed.makeUp()));
    }

    public PeriodicTask routine() {
        return polls;
    }

    /** The first site writes tombstones unasked, for the rows that no quorum shows. The others only if they see rows. */
    @Override
    public CompletableFuture<Void> purge(String subject, Storage storage, boolean first) {
        long due =
                ports.loop().wallMicros() + settings.limits().secondPurgeAfter().toMillis() * 1000;
        MetadataRow entry = new MetadataRow(HexFormat.of().toHexDigits(due) + storage.id(), 1, encode(storage));
        return erase(storage, first)
                .thenCompose(found -> ports.metadata().write(SECOND_PURGES, List.of(entry)))
                .thenRun(() -> ports.events().record(Event.STORAGE_PURGED, subject, storage.toString()));
    }

    /** Each shard costs the nodes about as much as a row that is written. */
    private CompletableFuture<Boolean> erase(Storage storage, boolean blindly) {
        return pacer.admit(storage, 0, storage.shards(), 0).thenCompose(admitted -> eraser.erase(storage, blindly));
    }

    private CompletableFuture<Void> runDueSecondPurges() {
        String now = HexFormat.of().toHexDigits(ports.loop().wallMicros());
        return ports.metadata().read(SECOND_PURGES, "", ENTRIES_PER_POLL).thenCompose(entries -> {
            List<MetadataRow> due = entries.stream()
                    .filter(entry -> entry.key().compareTo(now) < 0 && membership.owns(entry.key()))
                    .toList();
            return Async.forEach(due, 1, entry -> Async.bestEffort(purgeAgain(entry)));
        });
    }

    private CompletableFuture<Void> purgeAgain(MetadataRow entry) {
        Storage storage = RecordCodec.read(entry.value(), RecordCodec.In::storage);
        boolean gone = !settings.placements().open().contains(storage.placement());
        CompletableFuture<Boolean> found = Safeguard.PURGE_AGAIN.holds()
                ? erase(storage, false).thenCompose(any -> missed.note(storage).thenApply(noted -> any))
                : CompletableFuture.completedFuture(false);
        return (gone ? found.exceptionally(failure -> false) : found).thenCompose(stragglers -> {
            if (stragglers) {
                ports.events().record(Event.STRAGGLERS_PURGED, "", storage.toString());
            }
            polls.hurry();
            return ports.metadata().erase(SECOND_PURGES, entry.key(), entry.key(), entry.stamp());
        });
    }

    private static byte[] encode(Storage storage) {
        return RecordCodec.out().storage(storage).seal();
    }
}
