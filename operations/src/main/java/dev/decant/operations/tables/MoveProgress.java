package dev.decant.operations.tables;

import dev.decant.mover.progress.FillBoard;
import dev.decant.mover.progress.FillMarks.FillMark;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** How far a move has come and how long it will take, by its facts and by what its movers have measured. */
record MoveProgress(Map<String, FillMark> marks, FillBoard board) {
    static final MoveProgress UNMEASURED = new MoveProgress(Map.of(), FillBoard.EMPTY);

    /** The steps that follow the fill cost little, but may wait long, and a move must not look done meanwhile. */
    private static final double FILL = 0.99;

    private static final List<Step> STEPS_TO_CONFIRM =
            List.of(Step.CREATED, Step.MIRRORING, Step.COPIED, Step.PROMOTED);
    private static final long STEP_MILLIS = 300;

    /** A step after the fill that takes longer than this waits for something that cannot be timed. */
    private static final Duration STEP_IS_STUCK = Duration.ofSeconds(8);

    /** @param hosts the sites that fill its mirror */
    MoveStatus.Progress of(OrderState move, List<String> hosts) {
        List<FillMark> bySite = hosts.stream()
                .map(site -> move.confirmation(Step.CREATED, site)
                        .map(it -> new FillMark(1, it.tally().rows(), it.tally().bytes()))
                        .orElse(marks.getOrDefault(site, FillMark.NONE)))
                .toList();
        double filled = move.reached(Step.MIRRORING) ? 1 : mean(bySite, FillMark::fraction);
        // A site that was added later has copied nothing.
        List<FillMark> copying = bySite.stream()
                .filter(it -> it.rows() > 0 || !move.reached(Step.MIRRORING))
                .toList();
        return new MoveStatus.Progress(
                (long) mean(copying, it -> (double) it.rows()),
                (long) mean(copying, it -> (double) it.bytes()),
                move.reached(Step.CONSISTENT) ? 1 : FILL * filled);
    }

    /** Until every site has promoted a move that no operator stops. Empty if that cannot be told. */
    Optional<Duration> eta(OrderState move, List<String> hosts, long wallMicros) {
        Duration steps = Duration.ofMillis(STEP_MILLIS
                * STEPS_TO_CONFIRM.stream()
                        .filter(it -> it.isAtLeast(move.step()))
                        .count());
        List<String> filling = move.step() == Step.QUEUED
                ? List.of(move.order().origin().site())
                : move.step() == Step.CREATED
                                && move.rank().made(move.order().target().orElseThrow())
                        ? move.awaited(hosts)
                        : List.of();
        if (filling.isEmpty()) {
            long lastStep = move.confirmations().stream()
                    .mapToLong(Fact.Confirmed::micros)
                    .max()
                    .orElse(move.order().origin().micros());
            return Optional.of(steps).filter(any -> wallMicros - lastStep < STEP_IS_STUCK.toMillis() * 1000);
        }
        List<Double> known = filling.stream()
                .flatMap(site -> board.secondsLeft(site, move.order().moveId()).stream())
                .toList();
        // In its first second, a site may have yet to post the move. One that posts nothing after that is in trouble.
        boolean isHeard = filling.stream()
                .allMatch(site -> board.secondsLeft(site, move.order().moveId()).isPresent()
                        || marks.isEmpty()
                        || (!marks.containsKey(site) && board.isAtWork(site)));
        return known.stream()
                .max(Double::compare)
                .filter(any -> isHeard)
                .map(seconds -> steps.plusMillis((long) (1000 * seconds)));
    }

    private static double mean(List<FillMark> all, ToDoubleFunction<FillMark> figure) {
        return all.stream().mapToDouble(figure).average().orElse(0);
    }
}
