package dev.decant.store.replica;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Ingests a parcel as it is, if the replica has no row in its span and none is on its way. */
final class ParcelLoad {
    private final Core core;
    private final LoadPace workers;
    private final Rivals rivals;
    private final Shard shard;
    private final Parcel parcel;
    private final Optional<WorkPriority> pace;

    ParcelLoad(
            Core core,
            LoadPace workers,
            List<Rivals> watching,
            Shard shard,
            Parcel parcel,
            Optional<WorkPriority> pace) {
        this.core = core;
        this.workers = workers;
        this.rivals = new Rivals(core, watching, Map.of(shard, parcel.span()));
        this.shard = shard;
        this.parcel = parcel;
        this.pace = pace.map(WorkPriority::onceBegun);
    }

    /** Gives the rows that are left to be merged: none, or else all. */
    CompletableFuture<List<Row>> run() {
        KeySpan span = parcel.span();
        if (span.isEmpty()
                || !span.within(shard.range()).equals(span)
                || parcel.images().size() != Layout.spans(shard).size()) {
            throw new Unavailable("a file does not fit its shard of storage " + shard.storage());
        }
        return core.queue()
                .submit(commit -> commit.know(shard))
                .thenCompose(known -> rivals.watchDuring(() -> rivals.look(this::isVacant)
                        .thenCompose(
                                isVacant -> isVacant ? stageAndIngest() : CompletableFuture.completedFuture(false))))
                .thenCompose(isIngested -> {
                    if (isIngested) {
                        return rivals.look(this::isVacant).thenApply(this::requireShown);
                    }
                    if (isSealed()) {
                        return CompletableFuture.completedFuture(List.of());
                    }
                    core.record(Event.FILE_BUILT_AGAIN, "");
                    return workers.at(pace, () -> parcel.unpack(core.disk().images()));
                });
    }

    /** Nobody may read these rows again before clients do. */
    private List<Row> requireShown(boolean isStillVacant) {
        if (isStillVacant && !isSealed()) {
            throw new Unavailable("its disk does not show a file of a copy that it has taken");
        }
        return List.of();
    }

    private boolean isVacant(RowView disk) {
        List<Key> first = new ArrayList<>(1);
        disk.scan(shard, parcel.span(), (key, value) -> !first.add(key));
        return first.isEmpty();
    }

    private CompletableFuture<Boolean> stageAndIngest() {
        return workers.at(pace, () -> parcel.stage(shard, core.disk().images()))
                .thenCompose(files -> core.queue()
                        .betweenSyncs(() -> ingest(files))
                        .whenComplete((isIngested, failure) -> {
                            if (failure == null ? !isIngested : core.isOpen()) {
                                files.forEach(Disk.StagedFile::discard);
                            }
                        }));
    }

    private CompletableFuture<Boolean> ingest(List<Disk.StagedFile> files) {
        Layout.Span rows = Layout.spans(shard, parcel.span()).get(0);
        return isSealed() || rivals.spoil(rows)
                ? CompletableFuture.completedFuture(false)
                : rivals.ingest(files).thenApply(ingested -> true);
    }

    private boolean isSealed() {
        return core.state().shard(shard).state().isSealed();
    }
}
