package dev.decant.mover.pacing;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.lease.HeartbeatTable;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The rates of the other movers that are being held back, in every site. A move ends when its slowest site does, so to
 * run ahead of that one troubles clients for nothing. Where sites share anything, it also slows that one further.
 *
 * <p>This is only advice. A mover that is not heard from holds nobody back.
 */
final class Convoy {
    private static final MetadataPartition PARTITION =
            MetadataPartition.everywhere("convoy").keptFor(Duration.ofMinutes(1));
    private static final int BEATS_A_WORD = 2;

    private final Limits limits;
    private final String run;
    private final HeartbeatTable runs;
    private final PeriodicTask routine;
    private OptionalLong own = OptionalLong.empty();
    private OptionalLong slowest = OptionalLong.empty();
    private long counter;

    Convoy(Ports ports, Limits limits, String run) {
        this.limits = limits;
        this.run = run;
        this.runs = new HeartbeatTable(ports, limits, PARTITION);
        this.routine = new PeriodicTask(ports, this::period, this::exchange);
    }

    PeriodicTask routine() {
        return routine;
    }

    void heldBackAt(long bytesPerSecond) {
        own = OptionalLong.of(bytesPerSecond);
    }

    OptionalLong slowest() {
        return slowest;
    }

    private Duration period() {
        return limits.heartbeat().multipliedBy(BEATS_A_WORD);
    }

    private CompletableFuture<?> exchange() {
        return tell().thenCompose(told -> runs.read())
                .whenComplete((seen, failure) -> slowest = slowestOf(failure == null ? seen : List.of()));
    }

    private CompletableFuture<Void> tell() {
        OptionalLong word = own;
        own = OptionalLong.empty();
        return word.isEmpty() ? Async.done() : runs.write(run, ++counter, encode(word.getAsLong()));
    }

    /** One word may be missed, but not two. */
    private OptionalLong slowestOf(List<HeartbeatTable.Seen> seen) {
        Duration silence = period().multipliedBy(3).dividedBy(2);
        return seen.stream()
                .filter(it -> !it.row().key().equals(run) && it.still().compareTo(silence) < 0)
                .mapToLong(it -> RecordCodec.read(it.row().value(), RecordCodec.In::number))
                .min();
    }

    private static byte[] encode(long word) {
        return RecordCodec.out().number(word).seal();
    }
}
