package dev.decant.mover.purge;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.AdaptivePageSize;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Writes a storage's tombstones, and reads back until no row shows. They are stamped no higher than they must be: one
 * at the greatest timestamp would make reads of other tables open every file.
 *
 * <p>A read passes over a file only if all of it is older than the tombstone. One newer row, of any table, makes it
 * wade through every hidden row in that file, and nothing stops it. So the tombstones of a large storage go above its
 * files, and one that is not known to be small is read back in ranges that widen only while the answers are quick.
 */
final class StorageEraser {
    private static final long MARGIN_MICROS = 1_000_000;
    private static final int ROUNDS = 16;

    /** Of a terabyte, that is 16 MiB. */
    private static final long NARROWEST = HashRange.slice(0, 1 << 16).to();

    private static final int MOST_WIDENING = 8;
    private static final Duration QUICK = Duration.ofSeconds(1);

    private final Ports ports;
    private final Limits limits;

    StorageEraser(Ports ports, Limits limits) {
        this.ports = ports;
        this.limits = limits;
    }

    /**
     * Says whether any row showed.
     *
     * @param blindly whether to write tombstones even if no row shows
     */
    CompletableFuture<Boolean> erase(Storage storage, boolean blindly) {
        return newestInLargeFiles(storage).thenCompose(newest -> {
            long micros = newest.orElse(0);
            long width = newest.isPresent() && micros == 0 ? HashRange.ALL.to() : NARROWEST;
            return (blindly || micros != 0 ? writeTombstones(storage, micros) : Async.done())
                    .thenCompose(written -> empty(storage, width, 0));
        });
    }

    /** Empty if the nodes do not say. */
    private CompletableFuture<OptionalLong> newestInLargeFiles(Storage storage) {
        return ports.bulk().serves(storage.placement())
                ? ports.bulk()
                        .footprint(storage)
                        .handle((held, failure) ->
                                failure == null ? OptionalLong.of(held.newestMicros()) : OptionalLong.empty())
                : CompletableFuture.completedFuture(OptionalLong.empty());
    }

    private CompletableFuture<Boolean> empty(Storage storage, long width, int round) {
        ReadBack readBack = new ReadBack(storage, width);
        return Async.repeatWhile(readBack::hasMore, readBack::next).thenCompose(read -> {
            if (readBack.newest.isEmpty()) {
                return CompletableFuture.completedFuture(round > 0);
            }
            if (round == ROUNDS) {
                throw new Unavailable("rows to stop appearing in retired storage " + storage);
            }
            return writeTombstones(storage, readBack.newest.getAsLong())
                    .thenCompose(written -> empty(storage, width, round + 1));
        });
    }

    private CompletableFuture<Void> writeTombstones(Storage storage, long newest) {
        return ports.rows().purge(storage, Math.max(newest, ports.loop().wallMicros()) + MARGIN_MICROS);
    }

    /** Looks for the first page that has rows. */
    private final class ReadBack {
        final Storage storage;
        final AdaptivePageSize size = new AdaptivePageSize(limits, ports.events());
        HashRange rest = HashRange.ALL;
        long width;
        long leastNanos = Long.MAX_VALUE;
        OptionalLong newest = OptionalLong.empty();

        ReadBack(Storage storage, long width) {
            this.storage = storage;
            this.width = width;
        }

        boolean hasMore() {
            return newest.isEmpty() && !rest.isEmpty();
        }

        CompletableFuture<Void> next() {
            HashRange range = rest.endingAt(rest.from() + Math.min(width, rest.to() - rest.from()));
            long began = ports.loop().nanos();
            return size.read(rows -> ports.rows().scan(storage, range, rows)).thenAccept(page -> {
                long took = ports.loop().nanos() - began;
                // What every read takes, however narrow, is no reason to narrow the next.
                leastNanos = Math.min(leastNanos, took);
                double quickness = (double) QUICK.toNanos() / Math.max(1, took - leastNanos);
                width = Math.max(NARROWEST, (long) (width * Math.min(MOST_WIDENING, quickness)));
                rest = rest.startingAt(page.end());
                newest = page.rows().stream().mapToLong(Row::micros).max();
            });
        }
    }
}
