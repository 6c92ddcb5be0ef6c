package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Disk;
import dev.decant.store.replica.PendingRows.Place;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What may have changed the keys of one load since it looked at the disk. An ingest replaces whatever its keys had, so a file that
 * any of it touches must not be ingested.
 */
final class Rivals {
    private final Core core;
    private final List<Rivals> watching;
    private final Map<Shard, KeySpan> spans;
    private final NavigableSet<byte[]> contested = new TreeSet<>(Arrays::compareUnsigned);

    /** Whether another load has ingested some of these keys since the look. */
    private boolean isOvertaken;

    /** @param watching those of all the replica's loads that have yet to ingest */
    Rivals(Core core, List<Rivals> watching, Map<Shard, KeySpan> spans) {
        this.core = core;
        this.watching = watching;
        this.spans = spans;
    }

    /** The work includes every look and every ingest. */
    <T> CompletableFuture<T> watchDuring(Supplier<CompletableFuture<T>> work) {
        Consumer<Place> watcher = this::contest;
        core.pending().watch(watcher);
        watching.add(this);
        return Async.call(work).whenComplete((done, failure) -> {
            core.pending().unwatch(watcher);
            watching.remove(this);
        });
    }

    private void contest(Place place) {
        if (spans.containsKey(place.shard())) {
            contested.add(Layout.rowKey(place.shard(), place.key()));
        }
    }

    /** It is not paced, since a snapshot that waited out a hold would keep purged rows on the disk. */
    <T> CompletableFuture<T> look(Function<RowView, T> read) {
        isOvertaken = false;
        return core.reader().local().atOneMoment(read);
    }

    /** The keys on the disk that have been queued for a change. */
    List<byte[]> contested() {
        return List.copyOf(contested);
    }

    /** Whether a file of these keys might hide a row that the look did not show. */
    boolean spoil(Layout.Span keys) {
        return (isOvertaken || keys.hasAnyOf(contested)) && Safeguard.INGEST_HIDES_NOTHING.holds();
    }

    /** Between two syncs, in the same step as {@link #spoil}. */
    CompletableFuture<Void> ingest(List<Disk.StagedFile> files) {
        return ingest(core, List.of(this), files);
    }

    /** The same for the files of several loads, of which none overlaps another. */
    static CompletableFuture<Void> ingest(Core core, List<Rivals> loads, List<Disk.StagedFile> files) {
        CompletableFuture<Void> ingested = core.disk().ingest(files);
        core.pending().deferReadsUntil(ingested);
        return ingested.thenRun(() -> loads.forEach(Rivals::hasIngested));
    }

    private void hasIngested() {
        watching.stream().filter(this::overlaps).forEach(other -> other.isOvertaken = true);
        core.state().withChangedDeadlines().addAll(spans.keySet());
    }

    boolean overlaps(Rivals other) {
        return spans.entrySet().stream().anyMatch(mine -> {
            KeySpan theirs = other.spans.get(mine.getKey());
            return theirs != null
                    && !mine.getValue()
                            .beyond(theirs.from())
                            .before(theirs.to())
                            .isEmpty();
        });
    }
}
