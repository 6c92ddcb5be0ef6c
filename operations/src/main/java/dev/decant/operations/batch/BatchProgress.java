package dev.decant.operations.batch;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.decant.operations.batch.BatchItem.Stage;
import dev.decant.operations.batch.MoveBatch.Counts;
import dev.decant.operations.batch.MoveBatch.DesiredState;
import dev.decant.operations.batch.MoveBatch.Progress;
import dev.decant.operations.plan.DurationEstimate;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.ProtocolLoop;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Sums a batch's items up. Its estimate is the forecast for what is left, scaled by how the forecast has fared so far. */
final class BatchProgress {
    private static final int PROBLEMS_SHOWN = 20;

    /** The forecast is believed as much as this many seconds of experience. */
    private static final double TRUST_SECONDS = 2;

    private final ProtocolLoop loop;
    private Optional<Double> firstForecast = Optional.empty();
    private long sinceNanos;

    BatchProgress(ProtocolLoop loop) {
        this.loop = loop;
    }

    /** @param underWay by table, for some of the moves that are under way */
    Progress of(
            Collection<BatchItem> items, Map<String, MoveStatus> underWay, DesiredState desired, DesiredState obeyed) {
        Map<Stage, Integer> in = new EnumMap<>(Stage.class);
        long done = 0;
        long left = 0;
        for (BatchItem item : items) {
            in.merge(item.stage(), 1, Integer::sum);
            long copied = copied(
                    item, Optional.ofNullable(underWay.get(item.move().table().name())));
            done += copied;
            left += item.stage().compareTo(Stage.MOVING) <= 0 ? item.bytes() - copied : 0;
        }
        Counts counts = new Counts(
                items.size(),
                in.getOrDefault(Stage.WAITING, 0),
                in.getOrDefault(Stage.MOVING, 0),
                in.getOrDefault(Stage.PROMOTED, 0) + in.getOrDefault(Stage.PURGED, 0),
                in.getOrDefault(Stage.PURGED, 0),
                in.getOrDefault(Stage.CANCELLED, 0),
                in.getOrDefault(Stage.REFUSED, 0));
        List<MovePlan.Problem> problems = items.stream()
                .filter(item -> item.stage() == Stage.REFUSED)
                .limit(PROBLEMS_SHOWN)
                .map(item -> new MovePlan.Problem(item.move().line(), item.detail()))
                .toList();
        Optional<Long> eta = eta(counts.waiting() + counts.moving(), left, desired);
        return new Progress(obeyed, counts, done, eta, waitingFor(underWay.values(), desired), problems);
    }

    private static long copied(BatchItem item, Optional<MoveStatus> move) {
        return item.stage().compareTo(Stage.PROMOTED) >= 0
                ? item.bytes()
                : move.map(it -> (long) (item.bytes() * it.progress().fraction()))
                        .orElse(0L);
    }

    private Optional<Long> eta(int moves, long bytes, DesiredState desired) {
        if (moves == 0 || desired.isPause()) {
            firstForecast = Optional.empty();
            return Optional.empty();
        }
        double forecast = DurationEstimate.seconds(moves, bytes, Optional.empty());
        if (firstForecast.isEmpty()) {
            firstForecast = Optional.of(forecast);
            sinceNanos = loop.nanos();
        }
        double spent = (double) (loop.nanos() - sinceNanos) / TimeUnit.SECONDS.toNanos(1);
        double earned = Math.max(0, firstForecast.get() - forecast);
        return Optional.of((long) Math.ceil(forecast * (spent + TRUST_SECONDS) / (earned + TRUST_SECONDS)));
    }

    /** What most of the moves wait for. Those in the queue wait for the others, so they count only if they are all. */
    private static Optional<String> waitingFor(Collection<MoveStatus> moves, DesiredState desired) {
        if (desired.isPause()) {
            return Optional.of("an operator to resume it");
        }
        List<MoveStatus> begun =
                moves.stream().filter(move -> move.step() != Step.QUEUED).toList();
        return (begun.isEmpty() ? moves : begun)
                .stream()
                        .flatMap(move -> move.waitingFor().stream())
                        .collect(groupingBy(what -> what, TreeMap::new, counting()))
                        .entrySet()
                        .stream()
                        .max(Map.Entry.comparingByValue())
                        .map(most -> "%s (%d of %d moves looked at)"
                                .formatted(most.getKey(), most.getValue(), moves.size()));
    }
}
