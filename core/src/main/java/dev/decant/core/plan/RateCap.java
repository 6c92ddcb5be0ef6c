package dev.decant.core.plan;

import dev.decant.core.Limits;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Routine;
import dev.decant.core.flow.Sheets;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The operator's cap on all copying and sweeping in each site, in logical bytes a second. */
public final class RateCap {
    private static final Sheet SHEET = Sheet.everywhere("pace");
    private static final String KEY = "cap";

    private final Ports ports;
    private final Limits limits;
    private Optional<Long> lastRead = Optional.empty();
    private long stamp;

    public RateCap(Ports ports, Limits limits) {
        this.ports = ports;
        this.limits = limits;
    }

    /** Keeps {@link #lastRead} fresh. It also fetches a change that was lost on its way from another site. */
    public List<Routine> routines() {
        return List.of(
                new Routine(ports, limits::placementPoll, this::read),
                new Routine(ports, limits::slowPoll, this::settle));
    }

    public Optional<Long> lastRead() {
        return lastRead;
    }

    public CompletableFuture<Optional<Long>> read() {
        return Sheets.line(ports, SHEET, KEY).thenApply(line -> {
            stamp = line.map(Line::stamp).orElse(0L);
            lastRead = line.flatMap(it -> Wire.read(it.value(), in -> in.optional(Wire.In::number)));
            return lastRead;
        });
    }

    /**
     * Empty lifts it. It outranks every cap that any site has acknowledged, whatever their clocks show. In a site that is
     * cut off it works too, as that may be when an operator needs it most, and then the later clock wins.
     */
    public CompletableFuture<Void> set(Optional<Long> bytesPerSecond) {
        byte[] value = encode(bytesPerSecond);
        return Async.bestEffort(settle())
                .thenCompose(settled -> read())
                .thenCompose(before -> ports.ledger()
                        .write(
                                SHEET,
                                List.of(new Line(
                                        KEY, Math.max(stamp + 1, ports.loop().wallMicros()), value))));
    }

    private static byte[] encode(Optional<Long> bytesPerSecond) {
        return Wire.out().optional(bytesPerSecond, Wire.Out::number).seal();
    }

    private CompletableFuture<?> settle() {
        return ports.ledger().settle(SHEET, KEY, 1);
    }
}
