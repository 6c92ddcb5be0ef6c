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
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.RecordCodec;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Deletes a retired storage, and once more later for writes that were still on their way. A write may be held up for any
 * time, and an old disk come back at any time, so it then keeps looking, each time after twice as long.
 */
public final class TwoPassPurger implements StoragePurger {
    /** Every purged storage, by the time at which its next look is due. */
    private static final MetadataPartition SECOND_PURGES = MetadataPartition.ofSite("graves");

    private static final int ENTRIES_PER_PAGE = 256;

    /** Of ten minutes, that makes 20 years. */
    private static final int MOST_DOUBLINGS = 20;

    private final Ports ports;
    private final Settings settings;
    private final MoverMembership membership;
    private final Pacer pacer;
    private final StorageEraser eraser;
    private final MissedPurges missed;
    private final PeriodicTask polls;

    /** The placements whose looks are under way. */
    private final Set<String> busy = new TreeSet<>();

    public TwoPassPurger(Ports ports, Settings settings, MoverMembership membership, Pacer pacer) {
        this.pacer = pacer;
        this.ports = ports;
        this.settings = settings;
        this.membership = membership;
        this.eraser = new StorageEraser(ports, settings.limits());
        this.missed = new MissedPurges(ports, settings, membership, storage -> erase(storage, true));
        this.polls = new PeriodicTask(
                ports,
                settings.limits()::roundRest,
                () -> forEachDue("", this::startLooks).thenCompose(ran -> missed.makeUp()));
    }

    public PeriodicTask routine() {
        return polls;
    }

    /** The first site writes tombstones unasked, for the rows that no quorum shows. The others only if they see rows. */
    @Override
    public CompletableFuture<Void> purge(String subject, Storage storage, boolean first) {
        MetadataRow entry = entry(storage, ports.loop().wallMicros() + waitMicros(1), 1);
        return erase(storage, first)
                .thenCompose(found -> ports.metadata().write(SECOND_PURGES, List.of(entry)))
                .thenRun(() -> ports.events().record(Event.STORAGE_PURGED, subject, storage.toString()));
    }

    /** Each shard costs the nodes about as much as a row that is written. */
    private CompletableFuture<Boolean> erase(Storage storage, boolean blindly) {
        return pacer.admit(storage, 0, storage.shards(), 0).thenCompose(admitted -> eraser.erase(storage, blindly));
    }

    /** Those that are this mover's, one after another. */
    private CompletableFuture<Void> forEachDue(String from, Function<MetadataRow, CompletableFuture<?>> work) {
        MetadataReads.Pages pages = (key, limit) -> ports.metadata().read(SECOND_PURGES, key, limit);
        return MetadataReads.walk(pages, from, ENTRIES_PER_PAGE, entries -> {
            String now = HexFormat.of().toHexDigits(ports.loop().wallMicros());
            List<MetadataRow> due = entries.stream()
                    .filter(entry -> entry.key().compareTo(now) < 0)
                    .toList();
            return Async.forEach(
                            due,
                            1,
                            entry -> polls.isStarted() && membership.owns(entry.key())
                                    ? work.apply(entry)
                                    : Async.done())
                    .thenApply(worked -> due.size() == entries.size());
        });
    }

    /** Nothing waits for a placement's looks, since each takes a timeout while its ring is gone. */
    private CompletableFuture<Void> startLooks(MetadataRow first) {
        String placement = storageOf(first).placement();
        if (busy.add(placement)) {
            forEachDue(
                            first.key(),
                            entry -> storageOf(entry).placement().equals(placement)
                                    ? Async.bestEffort(purgeAgain(entry))
                                    : Async.done())
                    .whenComplete((looked, failure) -> {
                        busy.remove(placement);
                        if (failure != null) {
                            PeriodicTask.reportIfBug(ports, placement, failure);
                        }
                    });
        }
        return Async.done();
    }

    private CompletableFuture<Void> purgeAgain(MetadataRow entry) {
        Storage storage = storageOf(entry);
        CompletableFuture<Void> looked = Safeguard.PURGE_AGAIN.holds() ? eraseStragglers(storage) : Async.done();
        // The ring of a removed placement may be gone for good, so a failed look waits for the next.
        boolean isRemoved = !settings.placements().open().contains(storage.placement());
        CompletableFuture<Void> filed = (isRemoved ? Async.bestEffort(looked) : looked)
                .thenCompose(erased -> ports.metadata().write(SECOND_PURGES, List.of(next(entry, storage))));
        return filed.thenCompose(
                done -> ports.metadata().erase(SECOND_PURGES, entry.key(), entry.key(), entry.stamp()));
    }

    private CompletableFuture<Void> eraseStragglers(Storage storage) {
        // The replicas of a ring that Decant does not run cannot be asked one by one, so all get the tombstones again.
        return erase(storage, !ports.changeLog().covers(storage.placement())).thenCompose(found -> {
            if (found) {
                ports.events().record(Event.STRAGGLERS_PURGED, "", storage.toString());
            }
            return missed.note(storage);
        });
    }

    /** Unless the last look was far overdue, movers that both take it file the same row. */
    private MetadataRow next(MetadataRow last, Storage storage) {
        long look = last.stamp() + 1;
        long wait = waitMicros(look);
        long wasDue = HexFormat.fromHexDigitsToLong(last.key(), 0, 2 * Long.BYTES);
        long now = ports.loop().wallMicros();
        return entry(storage, (wasDue + wait > now ? wasDue : now) + wait, look);
    }

    private long waitMicros(long look) {
        return (settings.limits().secondPurgeAfter().toMillis() * 1000) << Math.min(look - 1, MOST_DOUBLINGS);
    }

    /** The stamp counts the looks. */
    private static MetadataRow entry(Storage storage, long dueMicros, long look) {
        return new MetadataRow(HexFormat.of().toHexDigits(dueMicros) + storage.id(), look, encode(storage));
    }

    private static Storage storageOf(MetadataRow entry) {
        return RecordCodec.read(entry.value(), RecordCodec.In::storage);
    }

    private static byte[] encode(Storage storage) {
        return RecordCodec.out().storage(storage).seal();
    }
}
