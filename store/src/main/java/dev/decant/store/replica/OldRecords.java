package dev.decant.store.replica;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps a replica's memory level, although it never forgets a purge. Only the record of a purged shard stops an old disk from bringing
 * the shard's rows back, and nothing limits how old a disk is. So the record stays on the disk for good, and leaves the memory once the
 * log has dropped the shard's last entry.
 *
 * <p>After that, nearly nothing names the shard. Whatever names an unknown shard from before the {@link Horizon} is refused, and all
 * records are read again, so its next try gets the true answer.
 */
final class OldRecords {
    private static final int ROUNDS_IN_A_LOGS_LIFE = 16;
    private static final int RECORDS_AT_ONCE = 512;

    /** A replica opens with all of its records. */
    private static final Duration FIRST_ROUND = Duration.ofMinutes(1);

    /** After a recall they stay for a seventh of the log's life, and at least until every caller has tried again. */
    private static final Duration LEAST_STAY = Duration.ofMinutes(5);

    private final Core core;
    private boolean isRecalling;
    private long staysUntil;

    OldRecords(Core core) {
        this.core = core;
        this.staysUntil = core.nanos();
    }

    void start() {
        roundAfter(Collections.min(List.of(FIRST_ROUND, rest())));
    }

    /** Those that are wanted, in order, whether they are in memory or not. */
    static CompletableFuture<List<ShardRecord>> all(Core core, Predicate<ShardRecord> wanted) {
        return core.state().records().horizon().hidesAny()
                ? core.read(snapshot -> snapshot.storedRecords(wanted))
                : CompletableFuture.completedFuture(core.state().shards(wanted));
    }

    private Duration rest() {
        return core.limits().logLasts().dividedBy(ROUNDS_IN_A_LOGS_LIFE);
    }

    private void roundAfter(Duration delay) {
        core.after(
                delay,
                () -> Async.detach(Async.bestEffort(Async.call(this::round)).thenRun(() -> roundAfter(rest()))));
    }

    /** The clock only keeps an id from the future from hiding every new shard, each of which would then take a recall. */
    private CompletableFuture<Void> round() {
        long before = core.loop().wallMicros() / 1000 - core.limits().logLasts().toMillis() / 2;
        Iterator<ShardRecord> due = core.state()
                .shards(it -> it.state() == ShardState.PURGED && Horizon.millisOf(it.shard()) < before)
                .iterator();
        return Async.repeatWhile(() -> due.hasNext() && mayHide(), () -> {
            List<ShardRecord> page = Stream.generate(() -> due.hasNext() ? List.of(due.next()) : List.<ShardRecord>of())
                    .limit(RECORDS_AT_ONCE)
                    .flatMap(List::stream)
                    .toList();
            return core.workers()
                    .paced(WorkPriority.ROUTINE, () -> true)
                    .thenCompose(turn -> core.read(snapshot -> page.stream()
                            .filter(it -> !snapshot.hasEntriesOf(it.shard()))
                            .toList()))
                    .thenAccept(past -> {
                        if (mayHide()) {
                            core.state().hide(past, () -> core.loop().execute(this::recall));
                        }
                    });
        });
    }

    private boolean mayHide() {
        return core.isOpen() && !isRecalling && core.nanos() - staysUntil >= 0;
    }

    /** No hidden record can change meanwhile, and no shard from before the horizon can get its first: either would be refused. */
    private void recall() {
        if (isRecalling || !core.state().records().horizon().hidesAny()) {
            return;
        }
        isRecalling = true;
        Duration stay =
                Collections.max(List.of(LEAST_STAY, core.limits().logLasts().dividedBy(7)));
        Async.detach(Async.bestEffort(Async.call(() -> all(core, it -> it.state() == ShardState.PURGED))
                        .thenAccept(purged -> {
                            core.state().recall(purged);
                            core.record(Event.RECORDS_RECALLED, purged.size() + " purged shards");
                        }))
                .thenRun(() -> {
                    isRecalling = false;
                    staysUntil = core.nanos() + stay.toNanos();
                }));
    }
}
