package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.mover.pacing.BackgroundControl;
import dev.decant.mover.pacing.Chunk;
import dev.decant.mover.pacing.CohortStarts;
import dev.decant.mover.pacing.Pacer;
import dev.decant.mover.pacing.Precedence;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long MB = 1_000_000;

    private final World world = World.small(1, List.of("a"));
    private final Ports ports = world.ports(world.boot("mover", "a"), (event, subject, detail) -> {});
    private final BackgroundControl control =
            new BackgroundControl(ports, Limits.STANDARD, "a", ports.loop()::wallMicros);
    private final List<WorkPriority> priorities = new ArrayList<>();

    @Test
    void chunksKeepToTheGreatestRate() {
        assertThat(secondsFor(chunks(pacer(0, 10 * MB), 21, false, 5 * MB, 5 * MB)))
                .isBetween(10.0, 11.0);
    }

    @Test
    void chunksPayForWhatTheyHeldAndNotForWhatTheyMightHave() {
        assertThat(secondsFor(chunks(pacer(0, 10 * MB), 100, true, 10 * MB, MB)))
                .isBetween(9.0, 13.0);
    }

    @Test
    void aSmallChunkPassesAQueueOfLargeOnes() {
        Pacer pacer = pacer(0, Pacer.UNLIMITED);
        chunks(pacer, 1_000, false, MB, MB);

        assertThat(secondsFor(chunks(pacer, 1, true, MB, MB))).isLessThan(0.2);
    }

    @Test
    void aChunkThatKeepsAnEarlierPlacePassesThoseThatCameSince() {
        Pacer pacer = pacer(0, Pacer.UNLIMITED);
        long earlier = ports.loop().nanos() - 1;
        chunks(pacer, 1_000, false, MB, MB);

        assertThat(secondsFor(pacer.run(
                        Pacer.Lane.COPY,
                        earlier,
                        Precedence.Rank.NONE,
                        Set.of(),
                        MB,
                        priority -> CompletableFuture.completedFuture(new Chunk(1, 1, MB)))))
                .isLessThan(0.2);
    }

    @Test
    void aSmallerTableWaitsOnlyForWhatALargerOneHasOnOffer() {
        Pacer pacer = pacer(0, 10 * MB);
        CompletableFuture<?> larger = table(pacer, 200, 10 * MB);

        assertThat(secondsFor(table(pacer, 3, 10 * MB))).isLessThan(11.0);
        assertThat(larger).isNotDone();
    }

    @Test
    void noRunOfSmallerTablesHoldsUpALargerOneForEver() {
        Pacer pacer = pacer(0, 10 * MB);
        Async.forEach(
                Collections.nCopies(1_000, 1),
                Limits.STANDARD.largeMovesAtOnce(),
                count -> table(pacer, count, 10 * MB));

        assertThat(secondsFor(table(pacer, 3, 100 * MB))).isLessThan(40.0);
    }

    @Test
    void anEndlessRunOfSmallChunksLeavesLargeOnesHalfTheRate() {
        Pacer pacer = pacer(0, 10 * MB);
        chunks(pacer, 10_000, true, MB, MB);

        assertThat(secondsFor(table(pacer, 11, 10 * MB))).isBetween(10.0, 23.0);
    }

    @Test
    void withoutACapAChunkThatHeldFarMoreThanExpectedHoldsUpNoOtherTable() {
        Pacer pacer = pacer(10 * MB, Pacer.UNLIMITED);
        world.await(chunks(pacer, 1, false, MB, 600 * MB));

        assertThat(secondsFor(table(pacer, 3, 10 * MB))).isLessThan(0.2);
    }

    @Test
    void onlyWorkThatIsBehindTheLeastRateGoesOutOfTurn() {
        // The nodes take 80 MB/s.
        world.await(chunks(pacer(10 * MB, Pacer.UNLIMITED), 1_000, false, MB, MB));
        assertThat(priorities.subList(10, 1_000)).containsOnly(WorkPriority.MOVE);

        priorities.clear();
        world.await(chunks(pacer(200 * MB, Pacer.UNLIMITED), 1_000, false, MB, MB));
        assertThat(priorities.subList(100, 1_000)).containsOnly(WorkPriority.OVERDUE);
    }

    @Test
    void aHoldStopsEvenOverdueWorkButNoHandover() {
        world.await(control.hold(Duration.ofSeconds(8)));
        CompletableFuture<?> overdue = chunks(pacer(200 * MB, Pacer.UNLIMITED), 1, false, MB, MB);
        Pacer handovers = new Pacer(ports, Limits.STANDARD::lanes, control, WorkPriority.HANDOVER);

        assertThat(secondsFor(chunks(handovers, 1, false, MB, MB))).isLessThan(0.2);
        assertThat(secondsFor(overdue)).isBetween(7.5, 8.5);
    }

    @Test
    void aFewStartAtOnceAndTheRestInCohortsAtTheSameRate() {
        List<Long> millis = startsAtTwoASecond(false);

        assertThat(millis.subList(0, 8)).containsOnly(0L);
        assertThat(millis.subList(8, 18)).allMatch(it -> Math.abs(it - 5_000) <= 50);
        assertThat(millis.subList(18, 28)).allMatch(it -> Math.abs(it - 10_000) <= 50);
    }

    @Test
    void anUrgentMoveWaitsForNoCohort() {
        List<Long> millis = startsAtTwoASecond(true);

        assertThat(millis.get(8)).isBetween(500L, 1_050L);
        assertThat(millis.get(27)).isBetween(9_950L, 10_550L);
    }

    private List<Long> startsAtTwoASecond(boolean isUrgent) {
        List<Long> millis = new ArrayList<>();
        long began = ports.loop().nanos();
        var queue = new Object() {
            final CohortStarts starts = new CohortStarts(ports.loop(), () -> Duration.ofMillis(500), this::refill);

            void refill() {
                while (millis.size() < 28 && starts.tryStart(isUrgent)) {
                    millis.add((ports.loop().nanos() - began) / 1_000_000);
                }
            }
        };
        queue.refill();
        world.runFor(Duration.ofSeconds(11));
        return millis;
    }

    private Pacer pacer(long least, long most) {
        return new Pacer(ports, Limits.STANDARD::lanes, control, WorkPriority.MOVE, () -> least, () -> most);
    }

    /** Like a pass, it has only so many chunks on offer at a time. */
    private CompletableFuture<?> table(Pacer pacer, int count, long bytes) {
        return Async.forEach(
                Collections.nCopies(count, bytes),
                Limits.STANDARD.lanes(),
                size -> chunks(pacer, 1, false, size, size));
    }

    private CompletableFuture<?> chunks(Pacer pacer, int count, boolean small, long expectedBytes, long bytes) {
        return Async.map(
                Collections.nCopies(count, new Chunk(1, 1, bytes)),
                chunk -> pacer.run(
                        small ? Pacer.Lane.SMALL : Pacer.Lane.COPY,
                        Precedence.Rank.NONE,
                        Set.of(),
                        expectedBytes,
                        priority -> {
                            priorities.add(priority);
                            return Async.sleep(ports.loop(), Duration.ofMillis(100))
                                    .thenApply(slept -> chunk);
                        }));
    }

    private double secondsFor(CompletableFuture<?> work) {
        long began = ports.loop().nanos();
        world.await(work);
        return (ports.loop().nanos() - began) / 1e9;
    }
}
