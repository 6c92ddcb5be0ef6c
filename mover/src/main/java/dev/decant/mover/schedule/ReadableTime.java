package dev.decant.mover.schedule;

import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * For how long a deleted table could be read in this site: the time between two probes counts if both were answered. Its
 * export is the only way to undo a deletion, so an outage must not use its retention up.
 */
final class ReadableTime {

    private static final int PROBES_AT_ONCE = 8;

    private final Ports ports;
    private final Runnable onProbed;
    private long readableNanos;
    private long probedAt;
    private boolean hasProbed;
    private boolean isProbing;
    private boolean wasReadable;

    ReadableTime(Ports ports, Runnable onProbed) {
        this.ports = ports;
        this.onProbed = onProbed;
    }

    long millis() {
        return readableNanos / 1_000_000;
    }

    void interrupt() {
        wasReadable = false;
    }

    /**
     * Starts a probe if one is due, and gives the milliseconds until the next.
     *
     * @param wanted how many more milliseconds the caller waits to see counted
     */
    long probe(List<Storage> storages, long wanted, long period) {
        long now = ports.loop().nanos();
        long due = hasProbed ? (wasReadable ? Math.min(wanted, period) : period) - (now - probedAt) / 1_000_000 : 0;
        if (due <= 0 && !isProbing) {
            isProbing = true;
            Async.bestEffort(Async.map(storages, this::ask).whenComplete((answers, failure) -> {
                readableNanos += wasReadable && failure == null ? now - probedAt : 0;
                wasReadable = failure == null;
                probedAt = now;
                hasProbed = true;
                isProbing = false;
                onProbed.run();
            }));
        }
        return due > 0 ? due : period;
    }

    /** For one hash in each of its groups, which costs next to nothing. */
    private CompletableFuture<Void> ask(Storage storage) {
        List<Long> hashes = storage.runs().isEmpty()
                ? List.of(0L)
                : IntStream.range(0, storage.runs().size())
                        .mapToObj(run -> storage.rangeOfRun(run).from())
                        .toList();
        return Async.forEach(
                hashes,
                PROBES_AT_ONCE,
                hash -> ports.rows().scan(storage, KeySpan.of(new HashRange(hash, hash + 1)), 1));
    }
}
