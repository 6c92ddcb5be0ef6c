package dev.decant.operations.backup;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.protocol.support.SharedRounds;
import dev.decant.store.port.Buckets;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Bounds the bytes that a mover's restores, reverts and checks hold together, however many there are and however large their tables. */
final class JobRoom {
    private static final long BYTES_OF_CHAINS = 64 << 20;
    private static final int BYTES_OF_A_FILE = 250;
    private static final int BYTES_OF_A_SHARD = 500;

    private final Buckets buckets;
    private final ConcurrencyLimiter pointReads = new ConcurrencyLimiter(() -> 2);
    private final ConcurrencyLimiter chainReads = new ConcurrencyLimiter(() -> 16);
    private final ConcurrencyLimiter turns = new ConcurrencyLimiter(() -> 2);
    private final SharedRounds<BackupSource, String, PointManifest> points;
    private long held;

    JobRoom(Buckets buckets) {
        this.buckets = buckets;
        this.points = new SharedRounds<>(
                Integer.MAX_VALUE,
                (point, asked) -> pointReads.pass(
                        () -> BackupShelf.in(buckets, point.bucket()).read(point.manifest(), PointManifest.class)));
    }

    /** A point has a line for each of its tables, so a job keeps only the part that it needs. Jobs that ask together share a read. */
    CompletableFuture<PointManifest> read(BackupSource source, UnaryOperator<PointManifest> part) {
        return points.join(new BackupSource(source.bucket(), source.manifest(), ""), "")
                .thenApply(part);
    }

    /** The point with only the source's table. */
    CompletableFuture<PointManifest> read(BackupSource source) {
        return read(
                source, whole -> whole.with(whole.table(source.table()).stream().toList()));
    }

    /** Holds the list of the table's files while the work runs. If that meets a damaged object, the chain is marked. */
    <T> CompletableFuture<T> withChain(
            JobRun run, String bucket, PointManifest.Entry table, Function<ChainManifest, CompletableFuture<T>> work) {
        BackupShelf shelf = BackupShelf.in(buckets, bucket);
        return shelf.reading(
                table,
                run.persist(() -> hold(shelf, table))
                        .thenCompose(chain ->
                                Async.call(() -> work.apply(chain)).whenComplete((done, failure) -> release(chain))));
    }

    /** The last to get in may be of any size, so that small ones cannot starve a large one. */
    CompletableFuture<ChainManifest> hold(BackupShelf shelf, PointManifest.Entry table) {
        return chainReads.pass(() -> {
            requireRoom();
            return shelf.read(table).thenApply(chain -> {
                requireRoom();
                held += bytesOf(chain);
                return chain;
            });
        });
    }

    void release(ChainManifest chain) {
        held -= bytesOf(chain);
    }

    private void requireRoom() {
        if (held >= BYTES_OF_CHAINS) {
            throw new Unavailable("other restores, reverts or checks to end, as its mover has no room for more");
        }
    }

    private static long bytesOf(ChainManifest chain) {
        return (long) BYTES_OF_A_SHARD * chain.shards().size()
                + chain.files().stream()
                        .mapToLong(
                                it -> BYTES_OF_A_FILE + 2L * it.first().text().length())
                        .sum();
    }

    /** For work that holds rows. It must let go of them before it ends, and end soon, also if it fails. */
    <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> work) {
        return turns.pass(work);
    }
}
