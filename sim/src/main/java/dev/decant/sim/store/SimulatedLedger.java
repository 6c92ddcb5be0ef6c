package dev.decant.sim.store;

import dev.decant.core.port.Ledger;
import dev.decant.core.port.Line;
import dev.decant.core.port.Sheet;
import dev.decant.sim.store.Call.Verb;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

record SimulatedLedger(Session session) implements Ledger {
    /** Sooner than the real store forgets, so that erased lines come back within a run. */
    private static final Duration ERASURES_LAST = Duration.ofMinutes(2);

    @Override
    public CompletableFuture<Void> write(Sheet sheet, List<Line> lines) {
        Partition<String, Line> partition = partition(sheet);
        long expiresAt = sheet.keep().isZero() ? Partition.NEVER : in(sheet.keep());
        List<IntConsumer> parts = new ArrayList<>(lines.size());
        for (Line line : lines) {
            parts.add(partition.writing(new Partition.Cell<>(line.key(), line, line.stamp(), expiresAt), session.site));
        }
        Call call = new Call(session.machine, Verb.WRITE, sheet.name(), lines);
        return session.write(call, session.store.catalog(), partition.home(), parts);
    }

    @Override
    public CompletableFuture<Void> erase(Sheet sheet, String first, String last, long stamp) {
        Partition<String, Line> partition = partition(sheet);
        Call call = new Call(session.machine, Verb.ERASE, sheet.name(), List.of(first, last, stamp));
        IntConsumer erasure = partition.erasing(first, last, stamp, in(ERASURES_LAST));
        return session.write(call, session.store.catalog(), partition.home(), List.of(erasure));
    }

    @Override
    public CompletableFuture<List<Line>> read(Sheet sheet, String from, int limit) {
        return read(Verb.READ, sheet, from, limit);
    }

    @Override
    public CompletableFuture<List<Line>> settle(Sheet sheet, String from, int limit) {
        return read(Verb.SETTLE, sheet, from, limit);
    }

    private CompletableFuture<List<Line>> read(Verb verb, Sheet sheet, String from, int limit) {
        return session.read(
                new Call(session.machine, verb, sheet.name()),
                session.store.catalog(),
                partition(sheet),
                new Session.Range<>(from, null, limit),
                lines -> lines);
    }

    private Partition<String, Line> partition(Sheet sheet) {
        return session.store.lines(sheet, session.site);
    }

    private long in(Duration duration) {
        return session.store.timeline.now() + duration.toNanos();
    }
}
