package dev.decant.store.replica;

import dev.decant.protocol.support.Async;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Ingests the files of a replica's parcels together. An ingest stops the replica's writes for several syncs, however many files it has.
 * So a rest follows each, and the files that come meanwhile share the next. Journal 4401.
 */
final class SharedIngests {
    /** So many times as long as the ingest before it, up to a limit. */
    private record Rest(int times, Duration longest) {
        Duration after(long tookNanos) {
            return Duration.ofNanos(Math.min(longest.toNanos(), times * tookNanos));
        }
    }

    /** So ingests hold the writer for at most an eighth of the time, and two of a group's three replicas seldom stand still at once. */
    private static final Rest USUAL = new Rest(7, Duration.ofMillis(250));

    /** Hardly more than one request in a hundred then meets an ingest. Journal 4600. */
    private static final Rest BESIDE_CLIENTS = new Rest(60, Duration.ofMillis(500));

    /**
     * @param isStillRight is asked between two syncs, in the same step as the ingest
     * @param done gives the disk as the ingest has left it, which the caller closes. It is empty if the files were not ingested
     */
    record Entrant(
            Rivals rivals,
            List<Disk.StagedFile> files,
            BooleanSupplier isStillRight,
            CompletableFuture<Optional<DiskSnapshot>> done) {}

    private final Core core;
    private final List<Entrant> waiting = new ArrayList<>();
    private boolean isBusy;

    SharedIngests(Core core) {
        this.core = core;
    }

    /** @param isAlone whether it has an ingest of its own, without a wait */
    void add(Entrant entrant, boolean isAlone) {
        if (isAlone) {
            Async.detach(ingestInTurn(new ArrayList<>(List.of(entrant))));
        } else {
            waiting.add(entrant);
            goOn();
        }
    }

    private void goOn() {
        if (!isBusy && !waiting.isEmpty()) {
            isBusy = true;
            Async.detach(ingestInTurn(waiting)
                    .thenCompose(took -> Async.sleep(
                            core.loop(), (core.traffic().hasClients() ? BESIDE_CLIENTS : USUAL).after(took)))
                    .thenRun(() -> {
                        isBusy = false;
                        goOn();
                    }));
        }
    }

    /** Empties the queue once its turn has come, and gives how long that turn took. Only the entrants hear of a failure. */
    private CompletableFuture<Long> ingestInTurn(List<Entrant> queue) {
        List<Entrant> taken = new ArrayList<>();
        return core.queue()
                .betweenSyncs(() -> {
                    long began = core.nanos();
                    taken.addAll(queue);
                    queue.clear();
                    return ingest(taken).thenApply(ingested -> core.nanos() - began);
                })
                .exceptionally(failure -> {
                    taken.addAll(queue);
                    queue.clear();
                    taken.forEach(it -> it.done.completeExceptionally(failure));
                    return 0L;
                });
    }

    /** Of two that overlap, the later is refused, as it would be after the other's own ingest. */
    private CompletableFuture<Void> ingest(List<Entrant> entrants) {
        List<Entrant> admitted = new ArrayList<>();
        List<Entrant> refused = new ArrayList<>();
        for (Entrant entrant : entrants) {
            boolean fits = entrant.isStillRight.getAsBoolean()
                    && admitted.stream().noneMatch(it -> it.rivals.overlaps(entrant.rivals));
            (fits ? admitted : refused).add(entrant);
        }
        CompletableFuture<Void> ingested = admitted.isEmpty()
                ? Async.done()
                : Rivals.ingest(
                        core,
                        admitted.stream().map(Entrant::rivals).toList(),
                        admitted.stream().flatMap(it -> it.files.stream()).toList());
        return ingested.thenRun(() -> {
            admitted.forEach(it -> it.done.complete(Optional.of(core.disk().snapshot())));
            refused.forEach(it -> it.done.complete(Optional.empty()));
        });
    }
}
