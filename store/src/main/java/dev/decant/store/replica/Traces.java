package dev.decant.store.replica;

import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** What a replica still has of purged shards: their keys in its log, and their deleted rows in its files. */
public final class Traces {
    private record Found(long log, long last, LogChunk chunk) {}

    /** @param next what to read beyond, unless the shard's entries have ended */
    private record Page(List<Found> found, Optional<LogVector> next) {}

    private final Core core;
    private final LogTrimmer trimmer;

    Traces(Core core, LogTrimmer trimmer) {
        this.core = core;
        this.trimmer = trimmer;
    }

    /** Whether a reader of the log who has come so far has yet to meet an entry that {@link #erase} would take. */
    public CompletableFuture<Boolean> hasEntriesBeyond(LogVector since, List<Shard> shards, long floor) {
        List<Found> found = new ArrayList<>();
        return Async.forEach(
                        shards,
                        1,
                        shard -> walk(
                                since,
                                from -> read(shard, from, floor).thenApply(page -> {
                                    page.found.stream()
                                            .filter(it -> !it.chunk.isEchoWithin(since))
                                            .forEach(found::add);
                                    return page.next.filter(next -> found.isEmpty());
                                })))
                .thenApply(walked -> !found.isEmpty());
    }

    /** Done once no file has a row of these shards, or an entry of theirs whose root is at most the floor. */
    public CompletableFuture<Void> erase(List<Shard> shards, long floor) {
        // The records of ballots name no key once they are done, but the files still have their earlier values.
        if (Group.isOfBallots(core.state().group())) {
            return eraseDeleted(shards, floor);
        }
        return Async.map(shards, shard -> core.queue().submit(commit -> commit.beginErasure(shard, floor)))
                .thenCompose(begun -> Async.forEach(
                        shards,
                        1,
                        shard -> walk(LogVector.EMPTY, from -> trimmer.inTurn(() -> thin(shard, from, floor)))))
                .thenCompose(thinned -> eraseDeleted(shards, floor));
    }

    /** Done once no file has what was deleted or replaced in these shards, or in the log. */
    private CompletableFuture<Void> eraseDeleted(List<Shard> shards, long floor) {
        Stream<Disk.Range> rows = shards.stream()
                .map(it -> new Shard(it.group(), it.storage(), HashRange.ALL))
                .distinct()
                .map(Layout::spans)
                .map(spans -> new Disk.Range(
                        Disk.Column.ROWS,
                        spans.get(0).from(),
                        spans.get(spans.size() - 1).to()));
        Stream<Disk.Range> others =
                Stream.of(Disk.Column.LOG, Disk.Column.STATE).map(it -> new Disk.Range(it, Layout.FIRST, Layout.END));
        return core.disk()
                .erase(Stream.concat(rows, others).toList())
                .thenCompose(erased ->
                        core.queue().submit(commit -> shards.forEach(it -> commit.endErasure(it, floor))));
    }

    private CompletableFuture<Optional<LogVector>> thin(Shard shard, LogVector from, long floor) {
        return read(shard, from, floor)
                .thenCompose(page -> core.queue()
                        .submit(
                                WriteQueue.Kind.FILL,
                                List.of(),
                                0,
                                commit -> page.found.forEach(
                                        it -> commit.thin(it.log, it.last, it.chunk, it.chunk.above(floor))))
                        .thenApply(synced -> page.next));
    }

    /** Each page waits for its turn before it takes a snapshot, which would else keep purged rows on the disk through a hold. */
    private CompletableFuture<Void> walk(
            LogVector since, Function<LogVector, CompletableFuture<Optional<LogVector>>> step) {
        List<LogVector> next = new ArrayList<>(List.of(since));
        return Async.repeatWhile(
                () -> !next.isEmpty(),
                () -> core.workers()
                        .paced(WorkPriority.COMPACTION, () -> true)
                        .thenCompose(turn -> step.apply(next.remove(0)))
                        .thenAccept(more -> more.ifPresent(next::add)));
    }

    private CompletableFuture<Page> read(Shard shard, LogVector since, long floor) {
        return core.read(snapshot -> {
            List<Found> found = new ArrayList<>();
            LogVector[] reached = {since};
            long[] room = {core.limits().pageBytes()};
            for (long log : snapshot.heldLogs()) {
                snapshot.chunksOf(shard, log, since.at(log), (last, chunk) -> {
                    if (chunk.beyond(since.at(log), last).stream()
                            .anyMatch(it -> it.version().micros() <= floor)) {
                        found.add(new Found(log, last, chunk));
                    }
                    reached[0] = reached[0].raise(LogVector.of(log, last));
                    room[0] -= Commit.weight(chunk);
                    return room[0] > 0;
                });
            }
            return new Page(found, room[0] > 0 ? Optional.empty() : Optional.of(reached[0]));
        });
    }
}
