package dev.decant.store.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.store.call.Call;
import dev.decant.store.call.Handlers;
import dev.decant.store.call.LogCalls;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.LogVector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Answers {@link LogCalls}. */
final class LogAnswers {
    private record Waiter(Predicate<Commit> isNews, CompletableFuture<Call.Nothing> woken) {}

    private final Core core;
    private final Set<Waiter> waiting = new LinkedHashSet<>();

    LogAnswers(Core core) {
        this.core = core;
    }

    void serve(Handlers handlers, Audience audience) {
        handlers.on(LogCalls.ENTRIES, (site, ask) -> {
            audience.waitsHere();
            return entries(ask);
        });
        handlers.on(LogCalls.AWAIT_ENTRIES, (site, await) -> {
            audience.waitsHere();
            return await(await);
        });
        handlers.on(LogCalls.LOGGED_ROWS, (site, read) -> core.read(snapshot -> rows(snapshot, read)));
        handlers.on(LogCalls.WATCH, (site, watch) -> {
            audience.waitsHere();
            return watch(watch);
        });
        handlers.on(
                LogCalls.TWINS,
                (site, ask) -> core.read(snapshot -> new TwinFinder(snapshot, ask, core.limits()).find()));
        core.queue().afterEachSync(commit -> wake(waiter -> waiter.isNews.test(commit)));
    }

    void close() {
        wake(waiter -> true);
    }

    private CompletableFuture<LogCalls.Entries> entries(LogCalls.AskEntries ask) {
        return hasLoggedBeyond(ask.since()) || !ask.since().covers(core.state().trimmed())
                ? core.read(
                        snapshot -> new EntryReader(snapshot, ask, core.limits().pageBytes()).read())
                : completedFuture(new LogCalls.Entries(List.of(), core.state().vector(), false, false, 0));
    }

    private boolean hasLoggedBeyond(LogVector since) {
        return core.state().heldLogs().stream()
                .anyMatch(log -> since.at(log) < core.state().vector().at(log));
    }

    private CompletableFuture<Call.Nothing> await(LogCalls.AwaitEntries await) {
        return hasLoggedBeyond(await.since())
                ? completedFuture(Call.NOTHING)
                : waitFor(commit -> hasLoggedBeyond(await.since()), await.patience()).woken;
    }

    /** It begins to wait before it reads, or an entry that came in between would wake nobody. */
    private CompletableFuture<LogCalls.Entries> watch(LogCalls.Watch watch) {
        String prefix = watch.tablePrefix();
        Waiter waiter =
                waitFor(commit -> commit.hasEntryOf(shard -> EntryReader.isWanted(shard, prefix)), watch.patience());
        return entries(new LogCalls.AskEntries(watch.since(), prefix, 1))
                .thenCompose(first -> first.isQuiet()
                        ? waiter.woken.thenCompose(woken ->
                                entries(new LogCalls.AskEntries(watch.since().raise(first.reached()), prefix, 1)))
                        : completedFuture(first))
                .whenComplete((entries, failure) -> waiting.remove(waiter));
    }

    private Waiter waitFor(Predicate<Commit> isNews, Duration patience) {
        if (waiting.size() >= core.limits().coversAtOnce()) {
            throw new Unavailable("too many feeds wait for its log");
        }
        Waiter waiter = new Waiter(isNews, new CompletableFuture<>());
        waiting.add(waiter);
        core.after(patience, () -> wake(waiter));
        return waiter;
    }

    private void wake(Predicate<Waiter> isDue) {
        if (!waiting.isEmpty()) {
            waiting.stream().filter(isDue).toList().forEach(this::wake);
        }
    }

    private void wake(Waiter waiter) {
        waiting.remove(waiter);
        waiter.woken.complete(Call.NOTHING);
    }

    private ReplicaCalls.Found rows(Snapshot snapshot, ReplicaCalls.Read read) {
        List<Row> rows = new ArrayList<>();
        Snapshot ahead = snapshot.expecting(read.shard(), read.keys());
        long room = core.limits().pageBytes();
        for (Key key : read.keys()) {
            if (room <= 0) {
                return new ReplicaCalls.Found(rows, List.of(), Optional.of(key));
            }
            Optional<Row> row = ahead.get(read.shard(), key);
            row.ifPresent(rows::add);
            room -= row.isPresent() ? Rows.weight(row.get()) : 0;
        }
        return new ReplicaCalls.Found(rows, List.of(), Optional.empty());
    }
}
