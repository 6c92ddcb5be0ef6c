package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.protocol.support.Async;
import dev.decant.store.port.DamagedObject;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Reads every object that a point needs. It goes on past a damaged table, so that each such chain is marked and begins anew. */
final class PointChecker {
    private static final int TABLES_AT_ONCE = 64;
    private static final int TABLES_HELD = 2000;
    private static final int MOST_NAMED = 10;

    private final JobRun run;
    private final BackupSource source;
    private final SortedMap<String, String> damaged = new TreeMap<>();
    private long bytes;
    private long tables;
    private boolean hasReadAll;

    PointChecker(JobRun run) {
        this.run = run;
        this.source = run.job().source().orElseThrow();
    }

    CompletableFuture<JobOutcome> check() {
        return run.announce()
                .thenCompose(announced -> FileLoads.of(run, source.bucket()))
                .thenCompose(loads -> Async.repeatWhile(() -> !hasReadAll, () -> checkSome(loads)))
                .thenApply(checked -> new JobOutcome(
                        run.job(),
                        damaged.isEmpty() ? JobOutcome.State.DONE : JobOutcome.State.FAILED,
                        cause(),
                        run.bench().store().micros(),
                        source.manifest(),
                        tables,
                        bytes,
                        Optional.empty()));
    }

    private CompletableFuture<Void> checkSome(FileLoads loads) {
        return run.persist(() -> run.bench()
                        .room()
                        .read(
                                source,
                                whole -> whole.with(whole.tables().stream()
                                        .filter(it ->
                                                it.name().startsWith(run.job().tablePrefix()))
                                        .skip(tables)
                                        .limit(TABLES_HELD)
                                        .toList())))
                .thenCompose(part -> {
                    tables += part.tables().size();
                    hasReadAll = part.tables().size() < TABLES_HELD;
                    return Async.forEach(part.tables(), TABLES_AT_ONCE, table -> check(loads, table));
                });
    }

    private CompletableFuture<Void> check(FileLoads loads, PointManifest.Entry table) {
        return loads.check(table).thenAccept(read -> bytes += read).exceptionallyCompose(failure -> {
            if (!(Async.cause(failure) instanceof DamagedObject damage)) {
                return failedFuture(failure);
            }
            damaged.put(table.name(), String.valueOf(damage.getMessage()));
            return Async.done();
        });
    }

    private String cause() {
        return damaged.entrySet().stream()
                        .limit(MOST_NAMED)
                        .map(it -> "table " + it.getKey() + ": " + it.getValue())
                        .collect(Collectors.joining("; "))
                + (damaged.size() > MOST_NAMED ? "; and " + (damaged.size() - MOST_NAMED) + " more tables" : "");
    }
}
