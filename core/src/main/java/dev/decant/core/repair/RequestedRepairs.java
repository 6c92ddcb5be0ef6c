package dev.decant.core.repair;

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

/** A mover's side of {@link Repairs}. */
final class RequestedRepairs {
    private static final int REPAIRS_AT_ONCE = 16;

    private final RepairContext context;
    private final Ports ports;
    private final FullRepair full;
    private final Routine polls;
    private final Set<String> running = new HashSet<>();

    RequestedRepairs(RepairContext context, FullRepair full) {
        this.context = context;
        this.ports = context.ports();
        this.full = full;
        this.polls = new Routine(ports, context.limits()::heartbeat, this::poll);
    }

    Routine routine() {
        return polls;
    }

    private CompletableFuture<Void> poll() {
        return Sheets.all(ports, Repairs.OPEN, context.limits().sheetPageLines())
                .thenAccept(lines -> {
                    for (Line line : lines) {
                        if (isMine(line.key()) && running.size() < REPAIRS_AT_ONCE && running.add(line.key())) {
                            Async.call(() -> run(Open.of(line)))
                                    .whenComplete((ended, failure) -> running.remove(line.key()));
                        }
                    }
                });
    }

    private boolean isMine(String id) {
        return polls.isStarted() && context.crew().owns(id);
    }

    private CompletableFuture<Void> run(Open open) {
        return full.ofTables(open.id(), open.tables(), () -> isMine(open.id()))
                .thenCompose(state -> state == State.RUNNING ? Async.done() : end(open, state));
    }

    private CompletableFuture<Void> end(Open open, State state) {
        return ports.ledger()
                .write(Repairs.STATES, List.of(Repairs.lineOf(open, state)))
                .thenCompose(written -> ports.ledger().erase(Repairs.OPEN, open.id(), open.id(), Integer.MAX_VALUE));
    }
}
