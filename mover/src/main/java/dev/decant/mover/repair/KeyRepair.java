package dev.decant.mover.repair;

import dev.decant.mover.pacing.Pace;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.BulkTransfer.Chunk;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.support.AdaptivePageSize;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Reads pending keys at a quorum of every site. It always goes twice as fast as they are written, whatever clients
 * see, or it would never catch up. A backlog also gets the urgent pace, which gives way to clients.
 */
final class KeyRepair {
    private static final int KEYS_PER_STATEMENT = 100;
    private static final int LANES = 16;
    private static final int STATEMENTS_AT_ONCE = 4 * LANES;
    private static final long LEAST_KEYS_PER_SECOND = 64;

    /** More is an import, whose repair can wait for clients. */
    private static final long MOST_KEYS_PER_SECOND = 4096;

    private static final long USUAL_KEY_BYTES = 1024;
    private static final Chunk PAID = new Chunk(0, 0, 0);
    private static final int FAILURES_PER_ROUND = 8;
    private static final int SIZES_REMEMBERED = 20_000;

    private final RepairContext context;
    private final PendingKeys pending;
    private final Pace urgent;

    /** Counts keys, not bytes. */
    private final Pace steady;

    /** By storage, since a hundred of the largest documents do not fit one answer. */
    private final Map<String, AdaptivePageSize> sizes = new HashMap<>();

    private long keysPerSecond = LEAST_KEYS_PER_SECOND;
    private Optional<String> lastFailure = Optional.empty();
    private int failures;

    KeyRepair(RepairContext context, PendingKeys pending, Pace urgent) {
        this.context = context;
        this.pending = pending;
        this.urgent = urgent;
        this.steady = new Pace(context.ports().loop(), LANES, () -> keysPerSecond);
    }

    void keepUpWith(long keys, long nanos) {
        long wanted = (long) (2e9 * keys / Math.max(1, nanos));
        keysPerSecond = Math.max(LEAST_KEYS_PER_SECOND, Math.min(wanted, MOST_KEYS_PER_SECOND));
    }

    /** Gives the reason if keys were left. */
    CompletableFuture<Optional<String>> run(boolean isLate, BooleanSupplier wanted) {
        boolean hasFailed = lastFailure.isPresent();
        // A cut halves the sizes down to one key, and keys that have no rows never raise them again.
        if (hasFailed || sizes.size() > SIZES_REMEMBERED) {
            sizes.clear();
        }
        boolean isBacklog =
                pending.size() > keysPerSecond * context.limits().repairRound().toSeconds() * 3 / 4;
        lastFailure = Optional.empty();
        failures = 0;
        // While a site is away, one statement a round is enough to find that out.
        CompletableFuture<?> probe = hasFailed && pending.size() > 0 ? settleNext(keys -> {}) : Async.done();
        return probe.thenCompose(probed -> failures > 0
                        ? Async.done()
                        : Async.forEach(
                                isLate || hasFailed || isBacklog ? List.of(steady, urgent) : List.of(steady),
                                2,
                                pace -> drain(pace, wanted)))
                .thenApply(ended -> lastFailure.filter(reason -> pending.size() > 0));
    }

    private CompletableFuture<?> drain(Pace pace, BooleanSupplier wanted) {
        BooleanSupplier more = () -> pending.size() > 0 && failures < FAILURES_PER_ROUND && wanted.getAsBoolean();
        // Keys are taken only when a statement's turn has come, so none waits in the slower of the two paces.
        Function<LongConsumer, CompletableFuture<Chunk>> statement = pay -> {
            if (!more.getAsBoolean()) {
                return CompletableFuture.completedFuture(PAID);
            }
            return pace == steady
                    ? settleNext(pay).thenApply(bytes -> PAID)
                    : settleNext(keys -> pay.accept(RepairContext.BYTES_PER_STATEMENT + keys * USUAL_KEY_BYTES))
                            .thenApply(beyondUsual -> new Chunk(0, 0, beyondUsual));
        };
        return Async.map(
                IntStream.range(0, Math.min(pending.size(), STATEMENTS_AT_ONCE))
                        .boxed()
                        .toList(),
                lane -> Async.repeatWhile(more, () -> pace.runPriced(statement)));
    }

    /**
     * Gives the bytes by which the rows were larger than usual.
     *
     * @param asking is told the number of keys before they are read
     */
    private CompletableFuture<Long> settleNext(LongConsumer asking) {
        ShardId shard = pending.next();
        return sizes.computeIfAbsent(
                        shard.storage(),
                        first -> new AdaptivePageSize(
                                context.limits(), context.ports().events(), KEYS_PER_STATEMENT))
                .read(most -> {
                    List<Long> hashes = pending.take(shard, most);
                    asking.accept(hashes.size());
                    return hashes.isEmpty()
                            ? CompletableFuture.completedFuture(new RowPage(List.of(), 0))
                            : settle(shard, hashes);
                })
                .handle((page, failure) -> {
                    if (failure != null) {
                        PeriodicTask.reportIfBug(context.ports(), "", failure);
                        lastFailure =
                                Optional.of(String.valueOf(Async.cause(failure).getMessage()));
                        failures++;
                    }
                    return page == null
                            ? 0
                            : Math.max(0, page.bytes() - page.rows().size() * USUAL_KEY_BYTES);
                });
    }

    private CompletableFuture<RowPage> settle(ShardId shard, List<Long> hashes) {
        return Async.call(() -> context.ports().rows().settle(shard, hashes))
                .thenApply(rows -> new RowPage(rows, 0))
                .whenComplete((page, failure) -> {
                    if (failure == null) {
                        context.counts().statements++;
                        context.counts().keys += hashes.size();
                        context.counts().bytes += page.bytes();
                    } else if (Safeguard.SETTLE_BEFORE_CURSOR.holds()) {
                        hashes.forEach(hash -> pending.add(shard, hash));
                    }
                });
    }
}
