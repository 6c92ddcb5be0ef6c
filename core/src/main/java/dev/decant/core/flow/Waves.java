package dev.decant.core.flow;

import dev.decant.core.port.Ledger;
import dev.decant.core.port.Line;
import dev.decant.core.port.Loop;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A ledger that, in a {@link Crowd}, holds calls back and lets them go together, so that they can share statements. */
public final class Waves implements Ledger {
    private final Loop loop;
    private final Ledger ledger;
    private final Crowd crowd;
    private CompletableFuture<Void> wave = Async.done();

    public Waves(Loop loop, Ledger ledger, Crowd crowd) {
        this.loop = loop;
        this.ledger = ledger;
        this.crowd = crowd;
    }

    /** Not for leases, nor for anything else that a client's request waits for. */
    public static Ports over(Ports ports, Crowd crowd) {
        Ledger waves = new Waves(ports.loop(), ports.ledger(), crowd);
        return new Ports(
                ports.loop(), waves, ports.rows(), ports.bulk(), ports.changeLog(), ports.doorbell(), ports.witness());
    }

    @Override
    public CompletableFuture<Void> write(Sheet sheet, List<Line> lines) {
        return send(() -> ledger.write(sheet, lines));
    }

    @Override
    public CompletableFuture<Void> erase(Sheet sheet, String first, String last, long stamp) {
        return send(() -> ledger.erase(sheet, first, last, stamp));
    }

    @Override
    public CompletableFuture<List<Line>> read(Sheet sheet, String from, int limit) {
        return send(() -> ledger.read(sheet, from, limit));
    }

    @Override
    public CompletableFuture<List<Line>> settle(Sheet sheet, String from, int limit) {
        return send(() -> ledger.settle(sheet, from, limit));
    }

    private <T> CompletableFuture<T> send(Supplier<CompletableFuture<T>> call) {
        if (wave.isDone()) {
            Duration gather = crowd.gather();
            if (gather.isZero()) {
                return call.get();
            }
            wave = Async.sleep(loop, gather);
        }
        return wave.thenCompose(breaking -> call.get());
    }
}
