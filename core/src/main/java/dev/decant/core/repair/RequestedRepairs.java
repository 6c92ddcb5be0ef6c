package dev.decant.core.repair;

import dev.decant.core.Limits;
import dev.decant.core.catalog.Catalog;
import dev.decant.core.catalog.Indexes;
import dev.decant.core.copy.Crew;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Routine;
import dev.decant.core.flow.Sheets;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.repair.Repairs.Open;
import dev.decant.core.repair.Repairs.State;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A mover's side of {@link Repairs}: it works through the tables in name order, and notes how far it has come. */
public final class RequestedRepairs {
    private static final int REPAIRS_AT_ONCE = 16;
    private static final int TABLES_AT_ONCE = 32;
    private static final int TABLES_PER_CHECKPOINT = 256;

    private final Ports ports;
    private final Limits limits;
    private final Catalog catalog;
    private final Crew crew;
    private final TableRepair tableRepair;
    private final Routine polls;
    private final Set<String> running = new HashSet<>();

    public RequestedRepairs(Ports ports, Limits limits, Catalog catalog, Crew crew, TableRepair tableRepair) {
        this.ports = ports;
        this.limits = limits;
        this.catalog = catalog;
        this.crew = crew;
        this.tableRepair = tableRepair;
        this.polls = new Routine(ports, limits::heartbeat, this::poll);
    }

    public Routine routine() {
        return polls;
    }

    private CompletableFuture<Void> poll() {
        return Sheets.all(ports, Repairs.OPEN, limits.sheetPageLines()).thenAccept(lines -> {
            for (Line line : lines) {
                if (crew.owns(line.key()) && running.size() < REPAIRS_AT_ONCE && running.add(line.key())) {
                    Async.call(() -> new Run(Open.of(line)).run())
                            .whenComplete((ended, failure) -> running.remove(line.key()));
                }
            }
        });
    }

    private final class Run {
        Open open;
        State state = State.RUNNING;
        long lastSuccess = ports.loop().nanos();

        /** The tables since the last checkpoint that need not be repeated after a failure. */
        final Set<String> repaired = new HashSet<>();

        Run(Open open) {
            this.open = open;
        }

        CompletableFuture<Void> run() {
            return Async.repeatWhile(
                            () -> state == State.RUNNING && isMine(),
                            () -> nextTables().thenCompose(this::repair).exceptionallyCompose(this::retry))
                    .thenCompose(ended -> state == State.RUNNING ? Async.done() : end());
        }

        boolean isMine() {
            return polls.isStarted() && crew.owns(open.id());
        }

        CompletableFuture<List<String>> nextTables() {
            return open.tables()
                    .map(names -> CompletableFuture.completedFuture(names.stream()
                            .filter(name -> name.compareTo(open.from()) >= 0)
                            .limit(TABLES_PER_CHECKPOINT)
                            .toList()))
                    .orElseGet(() -> ports.ledger()
                            .settle(Indexes.DIRECTORY, open.from(), TABLES_PER_CHECKPOINT)
                            .thenApply(lines -> lines.stream().map(Line::key).toList()));
        }

        CompletableFuture<Void> repair(List<String> tables) {
            List<String> left =
                    tables.stream().filter(table -> !repaired.contains(table)).toList();
            return Async.forEach(left, TABLES_AT_ONCE, this::repair).thenCompose(done -> {
                if (tables.size() < TABLES_PER_CHECKPOINT) {
                    state = State.DONE;
                    return Async.done();
                }
                repaired.clear();
                open = new Open(
                        open.id(), open.stamp() + 1, open.tables(), Sheets.after(tables.get(tables.size() - 1)));
                return ports.ledger().write(Repairs.OPEN, List.of(open.toLine()));
            });
        }

        CompletableFuture<Void> repair(String table) {
            return catalog.settle(table)
                    .thenCompose(facts -> tableRepair.repair(open.id(), facts, this::isMine))
                    .thenRun(() -> {
                        repaired.add(table);
                        lastSuccess = ports.loop().nanos();
                    });
        }

        CompletableFuture<Void> retry(Throwable failure) {
            Routine.reportIfBug(ports, open.id(), failure);
            if (ports.loop().nanos() - lastSuccess > limits.repairPatience().toNanos()) {
                state = State.FAILED;
            }
            return Async.sleep(ports.loop(), limits.lately());
        }

        CompletableFuture<Void> end() {
            return ports.ledger()
                    .write(Repairs.STATES, List.of(Repairs.lineOf(open.id(), state)))
                    .thenCompose(
                            written -> ports.ledger().erase(Repairs.OPEN, open.id(), open.id(), Integer.MAX_VALUE));
        }
    }
}
