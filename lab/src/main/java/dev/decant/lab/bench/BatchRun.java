package dev.decant.lab.bench;

import static java.util.stream.Collectors.joining;

import dev.decant.client.Batch;
import dev.decant.client.DecantClient;
import dev.decant.client.Move;
import dev.decant.client.Table;
import dev.decant.lab.bench.Workload.PlannedMove;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Applies one plan, and sees it through until every old copy is purged and every table is where it should be. */
final class BatchRun {
    private static final Duration PATIENCE = Duration.ofMinutes(30);
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration UNDO_POLL = Duration.ofSeconds(3);
    private static final Duration REPORT_EVERY = Duration.ofSeconds(10);
    private static final int ONE_UNDONE_IN = 20;

    /** Both count from the plan's submission. */
    record Times(Duration promoted, Duration purged) {}

    private final DecantClient client;
    private final String name;
    private final List<PlannedMove> trips;
    private final Report report;
    private final long began = System.nanoTime();
    private Duration reported = Duration.ZERO;

    BatchRun(DecantClient client, String name, List<PlannedMove> trips, Report report) {
        this.client = client;
        this.name = name;
        this.trips = trips;
        this.report = report;
    }

    Times undisturbed() {
        return run(List.of(), List.of());
    }

    /** Of the first half, one move in twenty is cancelled, and as many are rolled back. */
    Times withSecondThoughts() {
        return run(someOfTheFirstHalf(0), someOfTheFirstHalf(ONE_UNDONE_IN / 2));
    }

    private List<PlannedMove> someOfTheFirstHalf(int offset) {
        return IntStream.iterate(trips.size() / 10 + offset, n -> n < trips.size() / 2, n -> n + ONE_UNDONE_IN)
                .mapToObj(trips::get)
                .toList();
    }

    /** Those to be cancelled are held, so that the cancel is sure to come before their promotion. */
    private Times run(List<PlannedMove> cancels, List<PlannedMove> rollbacks) {
        Function<PlannedMove, String> terms = planned ->
                cancels.contains(planned) ? "hold=true" : rollbacks.contains(planned) ? "retain=30s" : "retain=0s";
        String plan = trips.stream()
                .map(planned -> "%s placement=%s shards=%d %s"
                        .formatted(planned.table().name(), planned.placement(), planned.shards(), terms.apply(planned)))
                .collect(joining("\n", "batch " + name + "\n", "\n"));
        client.batches().apply(plan).execute();
        CompletableFuture<Void> undone =
                CompletableFuture.allOf(undo(cancels, Move.State.CREATED), undo(rollbacks, Move.State.PROMOTED));

        Batch.Counts ended = await(this::status, Batch::hasEnded).moves();
        if (ended.cancelled() < cancels.size() || ended.refused() > 0) {
            throw new IllegalStateException("the batch ended with " + ended);
        }
        undone.join();
        cancels.forEach(planned -> awaitTable(planned, table -> isAt(table, Move.State.PROMOTED)));
        rollbacks.forEach(planned -> awaitTable(planned, table -> isAt(table, Move.State.PROMOTED)));
        Duration promoted = elapsed();

        await(this::status, batch -> batch.moves().purged() == batch.moves().promoted());
        cancels.forEach(planned -> awaitTable(planned, table -> isAt(table, Move.State.PURGED)));
        rollbacks.forEach(planned -> awaitTable(planned, table -> isAt(table, Move.State.PURGED)));
        Duration purged = elapsed();

        trips.parallelStream()
                .forEach(planned -> requireArrived(planned, cancels.contains(planned) || rollbacks.contains(planned)));
        return new Times(promoted, purged);
    }

    /** Watches only those that the batch has come to, and all of those: its moves overtake each other. */
    private CompletableFuture<Void> undo(List<PlannedMove> some, Move.State when) {
        List<PlannedMove> left = new ArrayList<>(some);
        return CompletableFuture.runAsync(
                () -> {
                    while (!left.isEmpty() && elapsed().compareTo(PATIENCE) < 0) {
                        int ordered = trips.size()
                                - client.batches().get(name).execute().moves().waiting();
                        left.removeIf(planned -> trips.indexOf(planned) < ordered && undoIfAt(planned, when));
                        Testbed.sleep(UNDO_POLL);
                    }
                },
                task -> new Thread(task, "undo").start());
    }

    private boolean undoIfAt(PlannedMove planned, Move.State when) {
        Table table = client.tables().get(planned.table().name()).execute();
        boolean due = isAt(table, when);
        if (due) {
            client.moves().cancel(table.move().table(), table.move().id()).execute();
        }
        return due;
    }

    private void requireArrived(PlannedMove planned, boolean undone) {
        Table table = client.tables().get(planned.table().name()).execute();
        String placement = undone ? planned.table().placement() : planned.placement();
        int shards = undone ? planned.table().shards() : planned.shards();
        if (table.storages().size() != 1
                || !table.primary().placement().equals(placement)
                || table.primary().shards() != shards) {
            throw new IllegalStateException("it should be on %s/%d alone: %s".formatted(placement, shards, table));
        }
    }

    private Batch status() {
        Batch batch = client.batches().get(name).execute();
        if (elapsed().minus(reported).compareTo(REPORT_EVERY) > 0) {
            reported = elapsed();
            Batch.Counts moves = batch.moves();
            report.progress("%d promoted, %d purged, ETA %s", moves.promoted(), moves.purged(), batch.etaSeconds());
        }
        return batch;
    }

    private static boolean isAt(Table table, Move.State state) {
        return table.move() != null && table.move().state().hasReached(state);
    }

    private Table awaitTable(PlannedMove planned, Predicate<Table> wanted) {
        return await(client.tables().get(planned.table().name())::execute, wanted);
    }

    private <T> T await(Supplier<T> look, Predicate<T> wanted) {
        for (T seen = look.get(); ; seen = look.get()) {
            if (wanted.test(seen)) {
                return seen;
            }
            if (elapsed().compareTo(PATIENCE) > 0) {
                throw new IllegalStateException("after " + PATIENCE.toMinutes() + " minutes, still " + seen);
            }
            Testbed.sleep(POLL);
        }
    }

    private Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - began);
    }
}
