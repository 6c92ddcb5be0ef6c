package dev.decant.store.replica;

import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.LogVector;
import dev.decant.store.port.Disks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Drops the oldest entries: those past their time that every site has, and at the cap any. A follower that lacks them then
 * compares their shards in full, so a wrong clock costs only time.
 */
final class LogTrimmer {
    private static final int ROUNDS_IN_A_LIFETIME = 16;
    /** On a small disk the cap is this share of it. */
    private static final int SHARE_OF_DISK = 64;

    private static final long GAP_STAYS_MICROS = 30_000_000;

    private record Old(long log, long last, LogChunk chunk) {}

    private final Core core;
    /** Two rounds at once would drop the same chunk twice. */
    private final ConcurrencyLimiter turns = new ConcurrencyLimiter(() -> 1);

    private boolean isCutting;

    LogTrimmer(Core core) {
        this.core = core;
    }

    /** A site's own catalog has few rows, which change all the time, so comparing them is cheaper than a long log. */
    private Duration lifetime() {

        Duration usual = core.limits().logLasts();
        return core.isSitesOwnCatalog()
                ? Collections.min(List.of(usual, core.limits().erasuresLast()))
                : usual;
    }

    void start() {
        core.after(
                lifetime().dividedBy(ROUNDS_IN_A_LIFETIME),
                () -> Async.detach(
                        Async.bestEffort(Async.call(this::dropExpired)).thenRun(this::start)));
    }

    /** For other work that reads chunks and then changes them. */
    <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> work) {
        return turns.pass(work);
    }

    void logHasGrown() {
        Disks.Space space = core.context().ports().disks().space();
        long cap = Math.min(
                core.limits().logBytes(), space.usedBytes() / SHARE_OF_DISK + space.freeBytes() / SHARE_OF_DISK);
        if (!isCutting && core.state().logBytes() > cap) {
            isCutting = true;
            Async.detach(Async.bestEffort(drop(old -> !isFreshGap(old.chunk), cap - cap / 16))
                    .thenRun(() -> isCutting = false));
        }
    }

    /** An echo that only tells of dropped entries. Dropped before the followers have read it, it would make each log one of its own, without end. */
    private boolean isFreshGap(LogChunk chunk) {
        return chunk.echo().isPresent()
                && chunk.heads().isEmpty()
                && Math.abs(core.loop().wallMicros() - chunk.micros()) < GAP_STAYS_MICROS;
    }

    private CompletableFuture<Void> dropExpired() {
        if (core.state().logBytes() == 0) {
            return Async.done();
        }
        long before = core.loop().wallMicros() - lifetime().toNanos() / 1000;
        Predicate<Old> isExpired = old -> old.chunk.micros() < before;
        return core.read(snapshot -> oldest(snapshot, isExpired, 1))
                .thenCompose(expired -> expired.isEmpty()
                        ? Async.done()
                        : everySiteHas()
                                .thenCompose(had -> drop(isExpired.and(old -> old.last <= had.at(old.log)), 0)));
    }

    private CompletableFuture<LogVector> everySiteHas() {
        List<String> sites = new ArrayList<>(core.roster().otherSites());
        sites.add(core.self().site());
        ReplicaCalls.AskMarks ask = new ReplicaCalls.AskMarks(List.of());
        return Async.map(
                        sites,
                        site -> core.context().quorums().askAll(core.state().group(), site, ReplicaCalls.MARKS, ask))
                .thenApply(all -> all.stream()
                        .flatMap(List::stream)
                        .map(it -> it.body().vector())
                        .reduce(core.state().vector(), LogVector::lower));
    }

    private CompletableFuture<Void> drop(Predicate<Old> mayGo, long bytesToKeep) {
        boolean[] isMore = {true};
        return turns.pass(() ->
                Async.repeatWhile(() -> isMore[0] && core.state().logBytes() > bytesToKeep, () -> {
                    long bytes = Math.min(
                            core.limits().pageBytes() / 4 + 1, core.state().logBytes() - bytesToKeep);
                    return core.read(snapshot -> oldest(snapshot, mayGo, bytes)).thenCompose(page -> {
                        isMore[0] = !page.isEmpty();
                        return core.queue()
                                .submit(commit -> page.forEach(old -> commit.trim(old.log, old.last, old.chunk)));
                    });
                }));
    }

    /** The first chunks of the log whose first is oldest. It blocks. */
    private static List<Old> oldest(Snapshot snapshot, Predicate<Old> mayGo, long bytes) {
        return snapshot.heldLogs().stream()
                .flatMap(log -> first(snapshot, log, mayGo, 1).stream())
                .min(Comparator.comparingLong(it -> it.chunk.micros()))
                .map(it -> first(snapshot, it.log, mayGo, bytes))
                .orElse(List.of());
    }

    private static List<Old> first(Snapshot snapshot, long log, Predicate<Old> mayGo, long bytes) {
        List<Old> page = new ArrayList<>();
        long[] room = {bytes};
        snapshot.chunks(log, 0, (last, chunk) -> {
            Old old = new Old(log, last, chunk);
            room[0] -= Commit.weight(chunk);
            return mayGo.test(old) && page.add(old) && room[0] > 0;
        });
        return page;
    }
}
