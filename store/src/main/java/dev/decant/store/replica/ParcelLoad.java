package dev.decant.store.replica;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.FillStage;
import dev.decant.protocol.port.StageClock;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Ingests a parcel as it is, if the replica has no row in its span and none is on its way. */
final class ParcelLoad {
    private final Core core;
    private final LoadPace workers;
    private final SharedIngests ingests;
    private final Rivals rivals;
    private final Shard shard;
    private final Parcel parcel;
    private final Optional<WorkPriority> pace;
    private final StageClock clock;

    ParcelLoad(
            Core core,
            LoadPace workers,
            SharedIngests ingests,
            List<Rivals> watching,
            Shard shard,
            Parcel parcel,
            Optional<WorkPriority> pace) {
        this.core = core;
        this.workers = workers;
        this.ingests = ingests;
        this.rivals = new Rivals(core, watching, Map.of(shard, parcel.span()));
        this.shard = shard;
        this.parcel = parcel;
        this.clock = core.pieceIn(FillStage.PREPARING);
        this.pace = pace.map(WorkPriority::onceBegun);
    }

    /** Gives the rows that are left to be merged: none, or else all. */
    CompletableFuture<List<Row>> run(Runnable onIngested) {
        return clock.during(() -> take(onIngested));
    }

    private CompletableFuture<List<Row>> take(Runnable onIngested) {
        KeySpan span = parcel.span();
        if (span.isEmpty()
                || !span.within(shard.range()).equals(span)
                || parcel.images().size() != Layout.spans(shard).size()) {
            throw new Unavailable("a file does not fit its shard of storage " + shard.storage());
        }
        return core.queue()
                .submit(commit -> commit.know(shard))
                .thenCompose(known -> rivals.watchDuring(() -> rivals.look(this::isVacant)
                        .thenCompose(isVacant ->
                                isVacant ? stageAndIngest() : CompletableFuture.completedFuture(Optional.empty()))))
                .thenCompose(ingested -> {
                    if (ingested.isPresent()) {
                        onIngested.run();
                        return requireShown(ingested.get());
                    }
                    if (isSealed()) {
                        return CompletableFuture.completedFuture(List.of());
                    }
                    clock.enter(FillStage.MERGING);
                    core.record(Event.FILE_BUILT_AGAIN, "");
                    return workers.at(pace, () -> parcel.unpack(core.disk().images()));
                });
    }

    /** Nobody may read these rows again before clients do. */
    private CompletableFuture<List<Row>> requireShown(DiskSnapshot afterIngest) {
        clock.enter(FillStage.READING_BACK);
        RowView disk = new RowView(afterIngest, Unavailable::new);
        return Async.call(() -> parcel.isReadBack()
                        ? workers.at(pace, () -> hasTheParcelsRows(disk))
                        : workers.at(Optional.empty(), () -> !isVacant(disk)))
                .whenComplete((isShown, failure) -> afterIngest.close())
                .thenApply(isShown -> {
                    if (!isShown) {
                        throw new Unavailable("its disk does not show a file of a copy that it has taken");
                    }
                    return List.of();
                });
    }

    private boolean hasTheParcelsRows(RowView disk) {
        RowSum.Counter shown = new RowSum.Counter();
        boolean[] areIntact = {true};
        disk.glance(shard, parcel.span(), row -> {
            areIntact[0] = row.isIntact();
            if (areIntact[0]) {
                shown.add(row);
            }
            return areIntact[0];
        });
        return areIntact[0] && shown.sum().equals(parcel.sum());
    }

    private boolean isVacant(RowView disk) {
        List<Key> first = new ArrayList<>(1);
        disk.scan(shard, parcel.span(), (key, value) -> !first.add(key));
        return first.isEmpty();
    }

    private CompletableFuture<Optional<DiskSnapshot>> stageAndIngest() {
        clock.enter(FillStage.AWAITING_FETCH);
        return workers.at(
                        pace,
                        clock.entering(
                                FillStage.STAGING,
                                () -> parcel.stage(shard, core.disk().images())))
                .whenComplete((files, failure) -> clock.enter(FillStage.AWAITING_INGEST))
                .thenCompose(files -> ingest(files).whenComplete((ingested, failure) -> {
                    if (failure == null ? ingested.isEmpty() : core.isOpen()) {
                        files.forEach(Disk.StagedFile::discard);
                    }
                }));
    }

    /**
     * Gives the disk as the ingest has left it, if there was one. No other write has had a turn since the span was found vacant and
     * unspoiled, so it must show just the parcel's rows there, whatever clients and other loads write later.
     */
    private CompletableFuture<Optional<DiskSnapshot>> ingest(List<Disk.StagedFile> files) {
        Layout.Span rows = Layout.spans(shard, parcel.span()).get(0);
        SharedIngests.Entrant entrant = new SharedIngests.Entrant(
                rivals,
                files,
                () -> {
                    clock.enter(FillStage.INGESTING);
                    return !isSealed() && !rivals.spoil(rows);
                },
                new CompletableFuture<>());
        // A file of deadlines spans its whole shard's. If it met a recent write, all files beside it would be written
        // row by row.
        ingests.add(entrant, pace.isEmpty() || parcel.hasDeadlines());
        return entrant.done();
    }

    private boolean isSealed() {
        return core.state().shard(shard).state().isSealed();
    }
}
