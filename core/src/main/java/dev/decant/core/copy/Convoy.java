package dev.decant.core.copy;

import dev.decant.core.Limits;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Routine;
import dev.decant.core.flow.Wire;
import dev.decant.core.lease.Runs;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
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
    private static final Sheet SHEET = Sheet.everywhere("convoy").keptFor(Duration.ofMinutes(1));
    private static final int BEATS_A_WORD = 2;

    private final Limits limits;
    private final String run;
    private final Runs runs;
    private final Routine routine;
    private OptionalLong own = OptionalLong.empty();
    private OptionalLong slowest = OptionalLong.empty();
    private long counter;

    Convoy(Ports ports, Limits limits, String run) {
        this.limits = limits;
        this.run = run;
        this.runs = new Runs(ports, limits, SHEET);
        this.routine = new Routine(ports, this::period, this::exchange);
    }

    Routine routine() {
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
    private OptionalLong slowestOf(List<Runs.Seen> seen) {
        Duration silence = period().multipliedBy(3).dividedBy(2);
        return seen.stream()
                .filter(it -> !it.line().key().equals(run) && it.still().compareTo(silence) < 0)
                .mapToLong(it -> Wire.read(it.line().value(), Wire.In::number))
                .min();
    }

    private static byte[] encode(long word) {
        return Wire.out().number(word).seal();
    }
}
