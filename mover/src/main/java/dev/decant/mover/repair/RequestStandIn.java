package dev.decant.mover.repair;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.mover.repair.RepairRequests.Open;
import dev.decant.mover.repair.RepairRequests.State;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the tables of all sites' requested repairs for the sites that remain while one is away. It ends no request: that
 * takes every site. It goes on after a request has given up waiting for that.
 */
final class RequestStandIn implements RepairScheduler.Task {
    private final RepairContext context;
    private final FullRepair full;
    private final PeriodicTask polls;
    private final Set<String> served = new HashSet<>();

    RequestStandIn(RepairContext context, FullRepair full) {
        this.context = context;
        this.full = full.in(context);
        this.polls = new PeriodicTask(context.ports(), context.limits()::lately, this::poll);
    }

    @Override
    public PeriodicTask routine() {
        return polls;
    }

    @Override
    public void afterCut() {}

    private CompletableFuture<Void> poll() {
        return MetadataReads.all(
                        context.ports(),
                        RepairAdoption.REQUESTS,
                        context.limits().partitionPageLines())
                .thenCompose(requests -> {
                    served.retainAll(requests.stream().map(MetadataRow::key).toList());
                    List<Open> waiting = requests.stream()
                            .filter(row -> !served.contains(row.key()))
                            .map(Open::of)
                            .toList();
                    return waiting.isEmpty() ? Async.done() : serve(waiting);
                });
    }

    /** In one reading, whose id is the same on a mover that takes over. */
    private CompletableFuture<Void> serve(List<Open> requests) {
        List<String> ids = requests.stream().map(Open::id).toList();
        Optional<List<String>> tables = Optional.of(requests.stream()
                        .flatMap(open -> open.tables().orElse(List.of()).stream())
                        .distinct()
                        .sorted()
                        .toList())
                .filter(named ->
                        requests.stream().allMatch(open -> open.tables().isPresent()));
        String reading = UUID.nameUUIDFromBytes(ids.toString().getBytes(UTF_8)).toString();
        return full.ofTables(reading, tables, polls::isStarted).thenAccept(state -> {
            if (state == State.DONE) {
                served.addAll(ids);
            }
        });
    }
}
