package dev.decant.sim.batch;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.store.transfer.TransferCalls;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A move of a higher priority gets the site's rate first, also from moves that are copying, whichever mover has them. */
class PrecedenceTest {
    private static final int DOCUMENTS = 300;
    private static final long RATE = 100_000;

    private final Fleet fleet = new Fleet(1, new Limits() {
        @Override
        public long chunkBytes() {
            return 400_000;
        }
    });

    @ParameterizedTest
    @CsvSource({"0, 5", "-3, 0", "1, 2"})
    void itTakesLittleLongerThanAloneAndThenTheBatchGoesOn(int ofBatch, int ofMove) {
        List<String> tables = Fleet.names("t", 6);
        fleet.create(tables, "hot", "", DOCUMENTS);
        fleet.create(List.of("alone", "urgent"), "hot", "", DOCUMENTS);
        fleet.cap(RATE);
        double alone = secondsToFill("alone", ofMove);
        fleet.apply(tables, "placement=cold retain=0s priority=" + ofBatch);
        fleet.world.runFor(ofSeconds(15));

        double beside = secondsToFill("urgent", ofMove);
        assertThat(beside / alone).isLessThan(1.25);
        assertThat(fleet.batch().progress().moves().promoted()).isZero();

        fleet.await(ofMinutes(5), () -> fleet.batch().hasEnded());
    }

    /** The nodes take work by its priority alone, and the batch's chunks that they have in hand cannot be told to wait. */
    @Test
    void itsChunksPassThoseThatTheBatchHasSentBefore() {
        fleet.create(List.of("t", "alone", "urgent"), "hot", "", DOCUMENTS);
        fleet.cap(RATE);
        List<WorkPriority> loads = new ArrayList<>();
        fleet.world.nodes().network().intercept(request -> {
            request.calls().forEach(call -> {
                if (call.body() instanceof TransferCalls.Send send
                        && send.baseline().isPresent()) {
                    loads.add(send.pace().orElseThrow());
                }
            });
            return false;
        });
        secondsToFill("alone", 5);
        assertThat(loads).containsOnly(WorkPriority.MOVE);

        fleet.apply(List.of("t"), "placement=cold");
        fleet.world.runFor(ofSeconds(5));
        fleet.start("urgent", "cold", 1, false, 5);
        fleet.world.runFor(ofSeconds(5));
        loads.clear();
        fleet.world.runFor(ofSeconds(15));
        assertThat(loads).contains(WorkPriority.SMALL).doesNotContain(WorkPriority.MOVE);
    }

    private double secondsToFill(String table, int priority) {
        long began = fleet.world.timeline().now();
        var move = fleet.start(table, "cold", 1, false, priority);
        fleet.await(ofMinutes(10), () -> fleet.now(move).step().compareTo(Step.CREATED) > 0);
        return (double) (fleet.world.timeline().now() - began) / 1e9;
    }
}
