package dev.decant.operations.batch;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.decant.mover.config.Settings;
import dev.decant.mover.pacing.BackgroundControl;
import dev.decant.mover.progress.FillBoard;
import dev.decant.operations.batch.BatchItem.Stage;
import dev.decant.operations.batch.MoveBatch.Counts;
import dev.decant.operations.batch.MoveBatch.DesiredState;
import dev.decant.operations.batch.MoveBatch.Progress;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.Ports;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Sums a batch's items up. */
final class BatchProgress {
    private static final int PROBLEMS_SHOWN = 20;

    /** What a move counts for among the moves once it is filled. Its later steps are the rest. */
    private static final double FILLED = 0.75;

    record Summed(Progress progress, MoveBatch.Outlook outlook) {}

    private final Ports ports;
    private final Settings settings;
    private final BackgroundControl background;
    private final BatchForecast forecast;

    /** By table, for the moves that are under way. It only rises, also while a mover's posting is missing. */
    private final Map<String, Double> filled = new HashMap<>();

    BatchProgress(Ports ports, Settings settings, BackgroundControl background, MoveBatch batch) {
        this.ports = ports;
        this.settings = settings;
        this.background = background;
        this.forecast =
                new BatchForecast(settings.limits(), batch.outlook().fraction().orElse(0.0));
    }

    /** One read tells how far all of these moves have come, however small their tables are. */
    CompletableFuture<Void> measure(Collection<MoveStatus> underWay) {
        return (underWay.isEmpty()
                        ? CompletableFuture.completedFuture(FillBoard.EMPTY)
                        : FillBoard.read(ports, settings.limits().partitionPageLines()))
                .thenAccept(board ->
                        underWay.forEach(move -> filled.merge(move.table(), filledOf(move, board), Math::max)));
    }

    private double filledOf(MoveStatus move, FillBoard board) {
        return Math.max(
                move.progress().fraction(),
                settings.sitesOf(move.to()).stream()
                        .mapToDouble(site -> move.timeline().stream()
                                        .anyMatch(it -> it.site().equals(site))
                                ? 1
                                : board.find(site, move.id())
                                        .map(FillBoard.Entry::fraction)
                                        .orElse(0.0))
                        .average()
                        .orElse(0));
    }

    /**
     * @param underWay by table, the moves that are under way
     * @param watched those of them whose notes have been read
     */
    Summed of(
            Collection<BatchItem> items,
            Map<String, MoveStatus> underWay,
            Set<String> watched,
            DesiredState desired,
            DesiredState obeyed,
            Optional<String> obstacle) {
        Map<Stage, Integer> in = new EnumMap<>(Stage.class);
        filled.keySet().retainAll(underWay.keySet());
        double movesDone = 0;
        double movesLeft = 0;
        long done = 0;
        long left = 0;
        boolean needsOperator = underWay.values().stream()
                .anyMatch(it -> it.paused() || (it.order().terms().hold() && !it.released()));
        for (BatchItem item : items) {
            in.merge(item.stage(), 1, Integer::sum);
            boolean isPromoted = item.stage().compareTo(Stage.PROMOTED) >= 0;
            boolean isOpen = item.stage().compareTo(Stage.MOVING) <= 0;
            double share = isPromoted ? 1 : filled.getOrDefault(item.table(), 0.0);
            long copied = (long) (item.bytes() * share);
            done += copied;
            left += isOpen ? item.bytes() - copied : 0;
            movesDone += isPromoted ? 1 : FILLED * share;
            movesLeft += isOpen ? 1 - FILLED * share : 0;
            needsOperator |= item.stage() == Stage.WAITING && item.move().hold();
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
        MoveBatch.Outlook timed = forecast.after(
                ports.loop().nanos(),
                new BatchForecast.Work(movesDone, (double) done),
                new BatchForecast.Work(movesLeft, (double) left),
                background.limits(),
                desired.isPause() || background.isAnySiteHeld() || obstacle.isPresent());
        MoveBatch.Outlook outlook =
                needsOperator || counts.waiting() + counts.moving() == 0 ? MoveBatch.Outlook.NONE : timed;
        List<MoveStatus> noted = underWay.values().stream()
                .filter(it -> watched.contains(it.table()))
                .toList();
        return new Summed(
                new Progress(
                        obeyed,
                        counts,
                        done,
                        outlook.eta().map(Duration::toSeconds),
                        waitingFor(noted, desired).or(() -> obstacle.filter(any -> counts.waiting() > 0)),
                        problems),
                outlook);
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
