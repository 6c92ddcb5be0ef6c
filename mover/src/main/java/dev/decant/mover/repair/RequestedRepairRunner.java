package dev.decant.mover.repair;

import dev.decant.mover.repair.RepairRequests.Open;
import dev.decant.mover.repair.RepairRequests.State;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A mover's side of {@link RepairRequests}. */
final class RequestedRepairRunner {
    private static final int REPAIRS_AT_ONCE = 16;

    private final RepairContext context;
    private final Ports ports;
    private final FullRepair full;
    private final PeriodicTask polls;
    private final Set<String> running = new HashSet<>();

    RequestedRepairRunner(RepairContext context, FullRepair full) {
        this.context = context;
        this.ports = context.ports();
        this.full = full;
        this.polls = new PeriodicTask(ports, context.limits()::heartbeat, this::poll);
    }

    PeriodicTask routine() {
        return polls;
    }

    private CompletableFuture<Void> poll() {
        return MetadataReads.all(ports, RepairRequests.OPEN, context.limits().partitionPageLines())
                .thenAccept(rows -> {
                    for (MetadataRow row : rows) {
                        if (isMine(row.key()) && running.size() < REPAIRS_AT_ONCE && running.add(row.key())) {
                            Async.call(() -> run(Open.of(row)))
                                    .whenComplete((ended, failure) -> running.remove(row.key()));
                        }
                    }
                });
    }

    private boolean isMine(String id) {
        return polls.isStarted() && context.membership().owns(id);
    }

    private CompletableFuture<Void> run(Open open) {
        return full.ofTables(open.id(), open.tables(), () -> isMine(open.id()))
                .thenCompose(state -> state == State.RUNNING ? Async.done() : end(open, state));
    }

    private CompletableFuture<Void> end(Open open, State state) {
        return ports.metadata()
                .write(RepairRequests.STATES, List.of(RepairRequests.lineOf(open, state)))
                .thenCompose(written ->
                        ports.metadata().erase(RepairRequests.OPEN, open.id(), open.id(), Integer.MAX_VALUE));
    }
}
