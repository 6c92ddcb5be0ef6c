package dev.decant.mover.agreement;

import static java.util.stream.Collectors.toSet;

import dev.decant.mover.agreement.RepairRequests.Open;
import dev.decant.mover.agreement.RepairRequests.State;
import dev.decant.mover.config.Limits;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.RecordCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A mover's side of {@link RepairRequests}. Repairs of the same tables that wait together share one <em>reading</em>. A
 * reading's id is made after all its repairs were asked for, so whatever any mover has read under that id answers for each.
 */
public final class RequestedRepairRunner {
    /** Repairs the tables, or all of them. It leaves the repair running if that is no longer wanted. */
    public interface Reader {
        CompletableFuture<State> read(String reading, Optional<List<String>> tables, BooleanSupplier wanted);
    }

    /** By repair, the id of its reading, so that any mover goes on from that one's checkpoints. */
    private static final MetadataPartition READINGS = MetadataPartition.ofSite("repair-readings");

    private static final int READINGS_AT_ONCE = 16;

    /** With one, a repair would wait for all of a reading that began just before it. More would only read the same again. */
    private static final int READINGS_OF_THE_SAME_TABLES = 2;

    private final Limits limits;
    private final MoverMembership membership;
    private final Ports ports;
    private final Reader reader;
    private final PeriodicTask polls;

    /** The repairs of each reading that is under way. */
    private final Map<String, List<Open>> running = new HashMap<>();

    public RequestedRepairRunner(Ports ports, Limits limits, MoverMembership membership, Reader reader) {
        this.ports = ports;
        this.limits = limits;
        this.membership = membership;
        this.reader = reader;
        this.polls = new PeriodicTask(ports, limits::heartbeat, this::poll);
    }

    public PeriodicTask routine() {
        return polls;
    }

    private CompletableFuture<Void> poll() {
        Set<Open> served = running.values().stream().flatMap(List::stream).collect(toSet());
        return MetadataReads.all(ports.metadata()::poll, RepairRequests.OPEN, limits.partitionPageLines())
                .thenCompose(rows -> {
                    List<Open> waiting = rows.stream()
                            .filter(row -> isMine(row.key()))
                            .map(Open::of)
                            .filter(open -> !served.contains(open))
                            .toList();
                    return waiting.isEmpty() ? Async.done() : all(READINGS).thenCompose(begun -> serve(waiting, begun));
                });
    }

    /** Readings that have begun go first. */
    private CompletableFuture<Void> serve(List<Open> waiting, List<MetadataRow> begun) {
        Map<String, String> readingOf = new HashMap<>();
        begun.forEach(row -> readingOf.put(row.key(), RecordCodec.read(row.value(), RecordCodec.In::text)));
        Map<String, List<Open>> byReading = new LinkedHashMap<>();
        Map<Optional<List<String>>, List<Open>> byTables = new LinkedHashMap<>();
        for (Open open : waiting) {
            String reading = readingOf.get(open.id());
            if (reading == null) {
                byTables.computeIfAbsent(open.tables(), first -> new ArrayList<>())
                        .add(open);
            } else {
                byReading.computeIfAbsent(reading, first -> new ArrayList<>()).add(open);
            }
        }
        byReading.forEach(this::run);
        return Async.forEach(List.copyOf(byTables.values()), 1, this::begin);
    }

    private CompletableFuture<Void> begin(List<Open> repairs) {
        long ofTheSameTables = running.values().stream()
                .filter(others -> others.get(0).tables().equals(repairs.get(0).tables()))
                .count();
        if (running.size() >= READINGS_AT_ONCE || ofTheSameTables >= READINGS_OF_THE_SAME_TABLES) {
            return Async.done();
        }
        String reading = repairs.size() == 1 ? repairs.get(0).id() : OrderRank.newId(ports.loop());
        List<MetadataRow> rows =
                repairs.stream().map(open -> rowOf(open.id(), reading)).toList();
        return ports.metadata().write(READINGS, rows).thenRun(() -> run(reading, repairs));
    }

    private void run(String reading, List<Open> repairs) {
        if (running.size() >= READINGS_AT_ONCE || running.putIfAbsent(reading, repairs) != null) {
            return;
        }
        List<Open> unended = new ArrayList<>();
        Async.whenEnded(
                Async.forEach(repairs, limits.catalogCalls(), open -> closeIfEnded(open, unended))
                        .thenCompose(sorted -> unended.isEmpty() ? Async.done() : read(reading, unended)),
                (ended, failure) -> running.remove(reading));
    }

    /** A replica that was away may list a repair again long after its end. */
    private CompletableFuture<Void> closeIfEnded(Open open, List<Open> unended) {
        return RepairRequests.hasEnded(ports, open.id()).thenCompose(hasEnded -> {
            if (hasEnded) {
                return close(open);
            }
            unended.add(open);
            return Async.done();
        });
    }

    private CompletableFuture<Void> read(String reading, List<Open> repairs) {
        BooleanSupplier wanted = () -> repairs.stream().anyMatch(open -> isMine(open.id()));
        return reader.read(reading, repairs.get(0).tables(), wanted)
                .thenCompose(state -> state == State.RUNNING
                        ? Async.done()
                        : Async.forEach(repairs, limits.catalogCalls(), open -> end(open, state)));
    }

    private boolean isMine(String id) {
        return polls.isStarted() && membership.owns(id);
    }

    private CompletableFuture<Void> end(Open open, State state) {
        return ports.metadata()
                .write(RepairRequests.STATES, List.of(RepairRequests.lineOf(open, state)))
                .thenCompose(written -> close(open));
    }

    private CompletableFuture<Void> close(Open open) {
        return erase(RepairRequests.OPEN, open).thenCompose(closed -> Async.bestEffort(erase(READINGS, open)));
    }

    private CompletableFuture<Void> erase(MetadataPartition partition, Open open) {
        return ports.metadata().erase(partition, open.id(), open.id(), Integer.MAX_VALUE);
    }

    private CompletableFuture<List<MetadataRow>> all(MetadataPartition partition) {
        return MetadataReads.all(ports, partition, limits.partitionPageLines());
    }

    private static MetadataRow rowOf(String repair, String reading) {
        return new MetadataRow(repair, 1, RecordCodec.out().text(reading).seal());
    }
}
