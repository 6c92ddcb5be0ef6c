package dev.decant.sim.batch;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.operations.batch.MoveBatch;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import dev.decant.sim.SimulatedProcess;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** At a steady rate a fraction is within 0.2 of the share of the time, and from a quarter of the way on the ETA is within a factor of 1.5. */
class ProgressTest {
    private static final long RATE = 100_000;

    /** The last moments are too short for a factor to mean anything. */
    private static final double LEAST_SECONDS_LEFT = 10;

    private record Look(double at, double fraction, Optional<Duration> eta) {}

    private int movesAtOnce = Limits.STANDARD.movesAtOnce();
    private int lanes = Limits.STANDARD.lanes();
    private long chunkBytes = 800_000;
    private long sliceBytes = 2_000_000;

    private final Fleet fleet = new Fleet(1, new Limits() {
        @Override
        public long chunkBytes() {
            return chunkBytes;
        }

        @Override
        public long sliceBytes() {
            return sliceBytes;
        }

        @Override
        public int movesAtOnce() {
            return movesAtOnce;
        }

        @Override
        public int lanes() {
            return lanes;
        }
    });

    private final List<Look> looks = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"", "/"})
    void ofAMoveUnderAGreatestRate(String separator) {
        fleet.create(List.of("t"), "hot", separator, 600);
        fleet.cap(RATE);
        watch(fleet.start("t", "cold", 4, false, 0), 1);
        expectTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 1200})
    void ofATableThatTwoMoversShare(int documents) {
        sliceBytes = 100_000;
        lanes = 2;
        fleet.create(List.of("t"), "hot", "", documents);
        fleet.cap(RATE);
        watch(fleet.start("t", "cold", 4, false, 0), 1);
        expectTrue();
    }

    /** Its verification goes by the log, and costs little. */
    @ParameterizedTest
    @CsvSource({"800000, 1200", "200000, 4800"})
    void ofAMoveThatOnlyItsNodesHoldBack(long chunk, long nanosOfAByte) {
        chunkBytes = chunk;
        // With more, chunks would wait past their timeout.
        lanes = 1;
        fleet.create(List.of("t"), "hot", "", 2000);
        // Each site's nodes do one chunk at a time, however many the mover offers.
        long[] busyUntil = new long[2];
        fleet.world.nodes().network().intercept(request -> {
            if (request.call().body() instanceof TransferCalls.Send) {
                long bytes = request.calls().stream()
                        .map(it -> (TransferCalls.Send) it.body())
                        .filter(it -> it.baseline().isPresent())
                        .mapToLong(it ->
                                Math.min(it.bytes(), (long) (it.range().fraction() * 2000 * Fleet.DOCUMENT_BYTES)))
                        .sum();
                int site = request.caller().site();
                long now = fleet.world.timeline().now();
                busyUntil[site] = Math.max(busyUntil[site], now) + bytes * nanosOfAByte;
                long due = busyUntil[site];
                request.holdAnswer(go -> fleet.world
                        .timeline()
                        .after(Math.max(0, due - fleet.world.timeline().now()), go));
            }
            return false;
        });
        watch(fleet.start("t", "cold", 1, false, 0), 1);

        expectTrue();
    }

    @ParameterizedTest
    @CsvSource({"'', 0.3", "'', 0.7", "/, 0.3", "/, 0.7"})
    void throughTheDeathOfEveryMover(String separator, double fraction) {
        fleet.create(List.of("t"), "hot", separator, 600);
        fleet.cap(RATE);
        MoveStatus move = fleet.start("t", "cold", 4, false, 0);
        watch(move, fraction);
        fleet.deployment.movers().forEach(it -> it.machine().crash());
        fleet.world.runFor(ofSeconds(7));
        assertThat(fleet.now(move).eta()).isEmpty();
        int before = looks.size();
        fleet.deployment.movers().forEach(SimulatedProcess::restart);
        watch(move, 1);

        expectTrueFractions();
        expectTrueEtas(looks.subList(before + 20, looks.size()));
        assertThat(fleet.now(move).progress().rows()).isBetween(600L, 630L);
    }

    @Test
    void aQueuedMoveCountsItsWait() {
        watchAQueuedMove();
        expectTrueEtas(looks.stream().filter(it -> it.fraction == 0).toList());
    }

    /** The other mover finishes meanwhile, and leaves this one its part of the rate. */
    @Test
    void andItsEtaStaysTrueOnceItCopies() {
        watchAQueuedMove();
        expectTrueEtas(looks);
    }

    private void watchAQueuedMove() {
        movesAtOnce = 1;
        List<String> tables = Fleet.names("t", 6);
        fleet.create(tables, "hot", "", 100);
        fleet.cap(RATE);
        List<MoveStatus> moves =
                tables.stream().map(it -> fleet.start(it, "cold", 1, false, 0)).toList();
        fleet.world.runFor(ofSeconds(3));
        MoveStatus last = moves.stream()
                .map(fleet::now)
                .filter(it -> it.step() == Step.QUEUED)
                .reduce((one, later) -> later)
                .orElseThrow();
        watch(last, 1);

        assertThat(last.progress().fraction()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"60, 10, 10", "60, 5, 300", "3, 200, 200"})
    void ofABatchUnderAGreatestRate(int tables, int documents, int ofLargest) {
        List<String> names = Fleet.names("t", tables);
        fleet.create(names.subList(0, 1), "hot", "", ofLargest);
        fleet.create(names.subList(1, tables), "hot", "", documents);
        fleet.cap(RATE);
        watchBatch(names);
        expectTrue();
    }

    @Test
    void ofABatchThatItsNumberOfMovesHoldsBack() {
        movesAtOnce = 1;
        List<String> names = Fleet.names("t", 80);
        fleet.create(names, "hot", "", 1);
        watchBatch(names);
        expectTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"cut", "hold", "pause", "movers"})
    void thereIsNoEtaWhileItDependsOnAFaultOrAnOperator(String cause) {
        fleet.create(List.of("t"), "hot", "", 600);
        fleet.cap(RATE);
        fleet.apply(List.of("t"), "placement=cold");
        fleet.world.runFor(ofSeconds(10));
        assertThat(fleet.batch().eta()).isPresent();

        switch (cause) {
            case "cut" -> fleet.world.backend().cutOff(Fleet.WEST, true, true);
            case "hold" -> fleet.ask(Fleet.WEST, server -> server.background().hold(ofMinutes(5)));
            case "pause" -> fleet.ask(Fleet.EAST, server -> server.batches().pause("b"));
            default -> fleet.deployment.movers().forEach(it -> it.machine().crash());
        }
        fleet.world.runFor(ofSeconds(20));

        assertThat(fleet.table("t").move().orElseThrow().eta()).isEmpty();
        assertThat(fleet.batch().eta()).isEmpty();
    }

    private void watch(MoveStatus move, double until) {
        fleet.await(ofMinutes(10), () -> {
            MoveStatus now = fleet.now(move);
            look(now.progress().fraction(), now.eta());
            return now.promotedEverywhere() || (until < 1 && now.progress().fraction() >= until);
        });
    }

    private void watchBatch(List<String> tables) {
        fleet.apply(tables, "placement=cold");
        fleet.await(ofMinutes(10), () -> {
            MoveBatch batch = fleet.batch();
            look(batch.fraction(), batch.eta());
            return batch.hasEnded();
        });
    }

    private void look(double fraction, Optional<Duration> eta) {
        looks.add(new Look(fleet.world.timeline().now() / 1e9, fraction, eta));
    }

    private void expectTrue() {
        expectTrueFractions();
        expectTrueEtas(looks.stream().filter(it -> shareOfTime(it) >= 0.25).toList());
    }

    private void expectTrueFractions() {
        assertThat(end() - looks.get(0).at).isGreaterThan(2 * LEAST_SECONDS_LEFT);
        assertThat(looks.stream().map(Look::fraction).toList()).isSorted();
        looks.forEach(it -> assertThat(it.fraction - shareOfTime(it))
                .as("%s of %s", it, end())
                .isBetween(-0.2, 0.2));
    }

    private void expectTrueEtas(List<Look> some) {
        some.stream()
                .filter(it -> end() - it.at > LEAST_SECONDS_LEFT)
                .forEach(it -> assertThat(it.eta
                                .map(eta -> eta.toMillis() / 1e3 / (end() - it.at))
                                .orElse(0.0))
                        .as("%s of %s", it, end())
                        .isBetween(1 / 1.5, 1.5));
    }

    private double shareOfTime(Look look) {
        return (look.at - looks.get(0).at) / (end() - looks.get(0).at);
    }

    private double end() {
        return looks.get(looks.size() - 1).at;
    }
}
