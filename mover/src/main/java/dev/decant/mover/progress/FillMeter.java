package dev.decant.mover.progress;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Settings;
import dev.decant.mover.pacing.BackgroundControl;
import dev.decant.mover.pacing.BackgroundLimits;
import dev.decant.mover.pacing.Pacer;
import dev.decant.mover.progress.FillMarks.FillMark;
import dev.decant.protocol.catalog.CopyTotals;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.move.RangePass;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Measures one mover's fills, and posts them on the {@link FillBoard} and as {@link FillMarks}. A fill that ends at once costs nothing. */
public final class FillMeter {
    private static final Duration FIRST_POST = Duration.ofMillis(300);
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final int MOST_QUEUED = 1024;

    /** A move that waits for its turn. */
    public record Queued(String move, int priority, long bytes) {}

    private final Ports ports;
    private final Settings settings;
    private final FillMarks marks;
    private final Pacer pacer;
    private final BackgroundControl control;
    private final FillSpeed speed = new FillSpeed();
    private final Map<String, MeteredFill> fills = new LinkedHashMap<>();

    /** For the passes that other movers have worked on, or do: they bring those movers' tallies. */
    private final Map<RangePass, Supplier<CompletableFuture<Map<Integer, CopyTotals>>>> shared = new LinkedHashMap<>();

    private Supplier<Stream<Queued>> queue = Stream::empty;
    private BackgroundLimits limits = BackgroundLimits.NONE;
    private boolean isTicking;
    private int helping;
    private long loaded;
    private long verified;
    private long workedAt;
    private long advancedAt;
    private long tickedAt;
    private long stamp;

    /** @param ports may batch their calls, as nobody waits for them */
    public FillMeter(Ports ports, Settings settings, Pacer pacer, BackgroundControl control) {
        this.ports = ports;
        this.settings = settings;
        this.marks = new FillMarks(ports.metadata());
        this.pacer = pacer;
        this.control = control;
    }

    /** For so long there may be no chunk, though nothing is wrong: under a low rate, each waits until the last is paid for. */
    public static double patienceSeconds(Limits limits, double bytesPerSecond) {
        return 10 + 2 * limits.firstChunkBytes() / bytesPerSecond;
    }

    public void showQueue(Supplier<Stream<Queued>> inOrder) {
        queue = inOrder;
    }

    /** Measures the passes that the work runs for the order. */
    public <T> CompletableFuture<T> during(Order order, Supplier<CompletableFuture<T>> work) {
        MeteredFill fill = new MeteredFill(order);
        fills.put(order.moveId(), fill);
        wake();
        // A finished one stays until the readers have the site's confirmation.
        return Async.call(work)
                .whenComplete((done, failure) -> ports.loop()
                        .after(failure == null ? PERIOD : Duration.ZERO, () -> fills.remove(order.moveId(), fill)));
    }

    /** Measures the speed of work on another mover's pass, which adds to the site's. */
    public <T> CompletableFuture<T> whileHelping(Supplier<CompletableFuture<T>> work) {
        helping++;
        wake();
        return Async.call(work).whenComplete((done, failure) -> helping--);
    }

    public void sized(RangePass pass, long bytes) {
        fillOf(pass).ifPresent(it -> it.sized(bytes));
    }

    /** A chunk of so many bytes has brought the slice to that tally. The pass may be another mover's. */
    public void advanced(RangePass pass, int slice, CopyTotals tally, long bytes) {
        wake();
        advancedAt = ports.loop().nanos();
        loaded += pass.kind().loads() ? bytes : 0;
        verified += pass.kind().loads() ? 0 : bytes;
        fillOf(pass).ifPresent(fill -> {
            fill.note(pass, slice, tally);
            fill.worked(bytes * (pass.kind().loads() ? 1 : speed.weight()), advancedAt);
        });
    }

    /** Other movers have a part in the pass, or have had one. */
    public void share(RangePass pass, Supplier<CompletableFuture<Map<Integer, CopyTotals>>> tallies) {
        fillOf(pass).ifPresent(fill -> {
            shared.put(pass, tallies);
            Async.detach(marks.of(pass.job())
                    .thenAccept(bySite -> fill.resumeAt(bySite.getOrDefault(settings.site(), FillMark.NONE))));
        });
    }

    public void ended(RangePass pass, CopyTotals tally) {
        shared.remove(pass);
        fillOf(pass).ifPresent(it -> it.ended(pass, tally));
    }

    /** Not for a pass that fills one shard again. */
    private Optional<MeteredFill> fillOf(RangePass pass) {
        return Optional.ofNullable(fills.get(pass.job()))
                .filter(it -> pass.label().endsWith(Step.CREATED.toString()));
    }

    private void wake() {
        if (!isTicking) {
            isTicking = true;
            workedAt = ports.loop().nanos();
            tickedAt = workedAt;
            ports.loop().after(FIRST_POST, this::tick);
        }
    }

    private void tick() {
        shared.keySet().removeIf(pass -> fillOf(pass).isEmpty());
        boolean hasWork = helping > 0 || fills.values().stream().anyMatch(it -> !it.hasEnded());
        long now = ports.loop().nanos();
        if (fills.isEmpty()
                && !hasWork
                && loaded + verified == 0
                && !(hasWorkedLately(now) && queue.get().findAny().isPresent())) {
            isTicking = false;
            speed.forget();
            return;
        }
        ports.loop().after(PERIOD, this::tick);
        // The owner's guess is for the whole site, so a helper adds none.
        boolean isMoving = measureSpeed(now, hasWork) && !(isOnlyHelping() && speed.isGuessed());
        List<FillBoard.Entry> entries = new ArrayList<>();
        fills.forEach((move, fill) -> {
            if (fill.hasBegun()) {
                entries.add(reckon(move, fill, (now - tickedAt) / 1e9));
            }
        });
        tickedAt = now;
        queue.get()
                .limit(MOST_QUEUED)
                .forEach(it -> entries.add(new FillBoard.Entry(
                        it.move, it.priority, true, 0, (long) (it.bytes * (1 + speed.weight())), 0)));
        stamp = Math.max(stamp + 1, ports.loop().wallMicros());
        Async.detach(FillBoard.post(
                ports.metadata(),
                settings.name(),
                stamp,
                new FillBoard.Posting(
                        settings.site(), isMoving ? (long) Math.ceil(speed.workPerSecond()) : 0, entries)));
        shared.forEach((pass, tallies) -> Async.detach(tallies.get()
                .thenAccept(all ->
                        fillOf(pass).ifPresent(fill -> all.forEach((slice, tally) -> fill.note(pass, slice, tally))))));
    }

    /** Says whether the work goes on. */
    private boolean measureSpeed(long now, boolean hasWork) {
        boolean isWorking = loaded + verified > 0;
        if (!limits.equals(control.limits()) || control.isHeld()) {
            limits = control.limits();
            speed.forget();
            workedAt = now;
        } else if (isWorking) {
            speed.add(loaded, verified, (advancedAt - workedAt) / 1e9);
            workedAt = advancedAt;
        }
        loaded = 0;
        verified = 0;
        // To ask for the rate is to claim a part of it.
        if (hasWork) {
            speed.limitTo(pacer.mostBytesAtOnce());
        }
        return !control.isAnySiteHeld()
                && hasWorkedLately(now)
                && (hasWork || isWorking || queue.get().findAny().isPresent());
    }

    private boolean isOnlyHelping() {
        return fills.isEmpty() && queue.get().findAny().isEmpty();
    }

    private boolean hasWorkedLately(long now) {
        return (now - workedAt) / 1e9 < patienceSeconds(settings.limits(), speed.cap());
    }

    private FillBoard.Entry reckon(String move, MeteredFill fill, double seconds) {
        FillMark before = fill.mark();
        // An entry is half a period old when it is read. But under a greatest rate a chunk ends before it is paid for.
        double unseen = speed.isCapped() ? 0 : fill.likelyWorkUntil(ports.loop().nanos() + PERIOD.toNanos() / 2);
        FillBoard.Entry entry = fill.reckon(seconds, speed.weight(), unseen);
        // The site's confirmation follows a fill that has ended, and says more.
        if (!fill.mark().equals(before) && !(fill.hasEnded() && before.equals(FillMark.NONE))) {
            Async.detach(marks.write(move, settings.site(), fill.mark()));
        }
        return entry;
    }
}
