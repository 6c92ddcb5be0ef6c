package dev.decant.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.decant.lab.load.LatencyLog.Request;
import dev.decant.lab.rig.BatchTimeline.Period;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongToDoubleFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Made-up runs whose figures can be worked out by hand. A batch begins at 240, so the seconds 17 to 23 of every 24 are held. */
class RigFiguresTest {
    private static final RigFigures.Answers CLEAN = new RigFigures.Answers(1, 0, 0L);
    private static final BatchTimeline THREE_ROUNDS = batch(true, 240, 72, 0);

    @Test
    void theNumberIsTheLowerSpeedAndLeavesOutSevenSecondsOfEachHold() {
        BatchTimeline unbroken = batch(false, 720, 68, 0);
        RigFigures figures = count(List.of(THREE_ROUNDS, unbroken), second -> 10, second -> 2);

        assertThat(figures.mbPerSecond()).containsExactly(5100.0 / 51, 5100.0 / 68);
        assertThat(figures.number()).isEqualTo(75);
        assertThat(figures.slowestOverMedian()).isEqualTo(75 / 87.5);
        assertThat(figures.limitsBroken()).isEmpty();
    }

    @Test
    void eachLoadHasItsOwnRatio() {
        List<BatchTimeline> run = List.of(THREE_ROUNDS);
        LatencyCount alwaysSlow = latencies(run, second -> 100);
        LatencyCount disturbed = latencies(run, second -> second % 24 < 16 ? 20 : 10);
        RigFigures figures =
                RigFigures.of("", new BatchCount(run, List.of()), alwaysSlow, List.of(alwaysSlow, disturbed), CLEAN);

        assertThat(figures.p99RatioByLoad())
                .extracting(ratios -> Math.round(ratios.read()))
                .containsExactly(1L, 2L);
    }

    @Test
    void driftCancelsOut() {
        RigFigures figures = count(List.of(THREE_ROUNDS), second -> second / 24 * 10, second -> 2);

        assertThat(figures.p99Ratio().read()).isEqualTo(1);
    }

    @Test
    void slowRequestsWhileRunningBreakTheLimitEvenInAHoldsFirstSecond() {
        RigFigures figures = count(List.of(THREE_ROUNDS), second -> second % 24 == 16 ? 13 : 10, second -> 2);

        assertThat(figures.p99Ratio().write()).isCloseTo(1.3, within(0.01));
        assertThat(figures.writes().get("pooled").heldMillis()).isCloseTo(10, within(0.01));
        assertThat(figures.limitsBroken()).anyMatch(limit -> limit.contains("writes' p99"));
    }

    @Test
    void theIntervalShowsThatOneRoundMadeTheRatio() {
        RoundRatio ratio = count(List.of(THREE_ROUNDS), second -> second == 240 ? 20 : 10, second -> 2)
                .reads()
                .get("pooled");

        assertThat(ratio.low()).isEqualTo(1);
        assertThat(ratio.high()).isCloseTo(2, within(0.01));
    }

    @Test
    void sixRoundsOfDiskWorkAreJudgedByThemselves() {
        LongUnaryOperator slowDiskWork = second -> second >= 312 && !isHeld(second) ? 15 : 10;
        RigFigures figures = count(List.of(batch(true, 240, 72, 6 * 24)), slowDiskWork, second -> 2);

        assertThat(figures.reads().get("untilPromoted").ratio()).isEqualTo(1);
        assertThat(figures.p99Ratio().read()).isCloseTo(1.5, within(0.01));
        assertThat(figures.batches().get(0).diskWorkSeconds()).isEqualTo(6 * 17);
    }

    @Test
    void calmDiskWorkDoesNotHideASlowSecondOfAShortBatch() {
        LatencyCount latencies = new LatencyCount(List.of());
        latencies.include(batch(true, 240, 24, 5 * 24));
        for (long second = 240; second < 240 + 6 * 24; second++) {
            latencies.add(new Request(second, "stays", false, second == 241 ? 20_000 : 10_000, false));
        }

        assertThat(latencies.ratios(false).get("pooled").ratio()).isEqualTo(1);
        RoundRatio copying = latencies.undiluted(false).get("untilPromoted");
        assertThat(copying.ratio()).isCloseTo(2, within(0.01));
        assertThat(List.of(copying.samples(), copying.heldSamples())).containsExactly(17L, 7L);
    }

    @Test
    void aMovingTableIsComparedWithTheOthersWhileHeld() {
        LatencyCount latencies = latencies(List.of(THREE_ROUNDS), second -> 10);
        latencies.add(new Request(258, "moves", true, 16_000, false));
        latencies.add(new Request(245, "moves", true, 99_000, false));
        RigFigures figures =
                RigFigures.of("", new BatchCount(List.of(THREE_ROUNDS), List.of()), latencies, List.of(), CLEAN);

        assertThat(figures.p99Ratio().moving()).isCloseTo(1.6, within(0.01));
    }

    @Test
    void cpuIsCountedBeyondTheQuietTimes() {
        // 2 cores before and 4 after, 4.8 while held and 5 while running.
        LongToDoubleFunction cores = second -> second < 240 ? 2 : second >= 312 ? 4 : isHeld(second) ? 4.8 : 5;
        RigFigures figures = count(List.of(THREE_ROUNDS), second -> 10, cores);

        assertThat(figures.heldCpuRatio()).isCloseTo(1.2, within(1e-9));
        assertThat(figures.cpuMicrosPerRow()).isCloseTo(51 * 2 + 21 * 1.8, within(1e-9));
        assertThat(figures.limitsBroken()).singleElement().asString().contains("CPU");
    }

    @Test
    void whatWasNotMeasuredDoesNotPass() throws IOException {
        List<BatchTimeline> run = List.of(THREE_ROUNDS);
        RigFigures figures = RigFigures.of(
                "",
                new BatchCount(run, List.of()),
                new LatencyCount(run),
                List.of(),
                new RigFigures.Answers(0, 0, null));

        assertThat(figures.limitsBroken()).hasSize(5).allMatch(limit -> limit.endsWith("not measured"));
        assertThat(RigReportCommand.json(figures)).contains("\"heldCpuRatio\" : null", "\"number\" : 100,");
    }

    @Test
    void missingSamplesAreBridgedOnlyInTheMiddle() {
        MachineCpu machine =
                new MachineCpu("m", List.of(new MachineCpu.Sample(10, true, 1), new MachineCpu.Sample(14, true, 9)));

        assertThat(machine.secondsBetween(11, 14)).isEqualTo(6);
        assertThatThrownBy(() -> machine.secondsBetween(10, 15)).hasMessageContaining("does not cover");
        assertThat(RigCpuCommand.busySeconds("cpu  100 200 300 9000 9000 400 500 9000 0 0"))
                .isEqualTo(15);
    }

    private static boolean isHeld(long second) {
        return second % 24 > 16;
    }

    private static BatchTimeline batch(boolean inTurns, long began, int toPromote, int diskWork) {
        long ended = began + toPromote + diskWork;
        List<Long> holds = LongStream.iterate(began + 16, hold -> inTurns && hold < ended, hold -> hold + 24)
                .boxed()
                .toList();
        return new BatchTimeline(
                "batch",
                inTurns,
                new Period(began - 60, began),
                began,
                began + toPromote,
                ended,
                new Period(ended, ended + 60),
                "",
                1_000_000,
                5_100_000_000L,
                holds,
                Map.of("moves", new Period(began + 10, began + 20)),
                Map.of(),
                List.of());
    }

    private static RigFigures count(List<BatchTimeline> batches, LongUnaryOperator millis, LongToDoubleFunction cores) {
        List<MachineCpu.Sample> samples = new ArrayList<>();
        double busy = 0;
        for (long second = 0; second < 1000; busy += cores.applyAsDouble(second++)) {
            samples.add(new MachineCpu.Sample(second, true, busy));
        }
        BatchCount all = new BatchCount(batches, List.of(new MachineCpu("m", samples)));
        return RigFigures.of("", all, latencies(batches, millis), List.of(), CLEAN);
    }

    private static LatencyCount latencies(List<BatchTimeline> batches, LongUnaryOperator millis) {
        LatencyCount latencies = new LatencyCount(batches);
        for (long second = 0; second < 1000; second++) {
            for (String table : List.of("stays", "moves")) {
                int micros = (int) millis.applyAsLong(second) * 1000;
                latencies.add(new Request(second, table, false, micros, false));
                latencies.add(new Request(second, table, true, micros, false));
            }
        }
        return latencies;
    }
}
