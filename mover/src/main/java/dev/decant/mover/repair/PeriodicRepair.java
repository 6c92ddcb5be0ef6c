package dev.decant.mover.repair;

import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.changes.PassedTime;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Repairs all of one placement, slowly, again and again. That finds what no log shows, such as a lost file. On a ring
 * without change logs it is the only repair: there it hardly rests, hurries after a cut, and moves the agreement.
 */
final class PeriodicRepair implements RepairScheduler.Task {
    private static final MetadataPartition PARTITION = MetadataPartition.ofSite("periodic-repairs");

    /** The latest run, as stored. It has not ended while {@code endedMicros} is zero. */
    private record Run(long stamp, String id, boolean isUrgent, PassedTime began, long endedMicros) {
        static Run of(MetadataRow row) {
            return RecordCodec.read(row.value(), in -> {
                String id = in.text();
                boolean isUrgent = in.flag();
                long beganMicros = in.number();
                long endedMicros = in.number();
                return new Run(row.stamp(), id, isUrgent, PassedTime.readSetbacks(beganMicros, in), endedMicros);
            });
        }

        MetadataRow toRow(String key) {
            RecordCodec.Out fields = RecordCodec.out()
                    .text(id)
                    .flag(isUrgent)
                    .number(began.micros())
                    .number(endedMicros);
            return new MetadataRow(key, stamp, began.writeSetbacks(fields).seal());
        }
    }

    private final RepairContext context;
    private final Ports ports;
    private final String placement;
    private final String key;
    private final boolean hasLogs;
    private final FullRepair slow;
    private final FullRepair urgent;
    private final PeriodicTask polls;
    private boolean wasCut;

    PeriodicRepair(RepairContext context, String placement, boolean hasLogs, FullRepair slow, FullRepair urgent) {
        this.context = context;
        this.ports = context.ports();
        this.placement = placement;
        this.hasLogs = hasLogs;
        this.slow = slow.in(context);
        this.urgent = urgent.in(context);
        this.key = placement + context.reach().suffix();
        this.polls = new PeriodicTask(ports, context.limits()::openOrdersPoll, this::poll);
    }

    @Override
    public PeriodicTask routine() {
        return polls;
    }

    @Override
    public void afterCut() {
        wasCut = !hasLogs;
        polls.hurry();
    }

    private CompletableFuture<Void> poll() {
        return MetadataReads.line(ports, PARTITION, key).thenCompose(row -> {
            Run last = row.map(Run::of).orElse(new Run(0, "", false, PassedTime.UNKNOWN, 1));
            if (last.endedMicros() == 0 && !yields(last)) {
                return repair(last);
            }
            long now = ports.loop().wallMicros();
            Duration rest = hasLogs
                    ? context.limits().fullRepairRest()
                    : context.limits().roundRest();
            if (!wasCut && Math.abs(now - last.endedMicros()) < rest.toNanos() / 1000) {
                return Async.done();
            }
            return context.clock().passed().thenCompose(began -> begin(last.stamp() + 1, began));
        });
    }

    private CompletableFuture<Void> begin(long stamp, PassedTime began) {
        Run next = new Run(stamp, OrderRank.newId(ports.loop()), wasCut, began, 0);
        wasCut = false;
        return store(next)
                .whenComplete((stored, failure) -> wasCut |= failure != null && next.isUrgent())
                .thenCompose(stored -> repair(next));
    }

    /** A cut ends a slow run, but not an urgent one, or a flapping link would never let one finish. */
    private boolean yields(Run run) {
        return wasCut && !run.isUrgent();
    }

    private CompletableFuture<Void> repair(Run run) {
        context.counts().periodicRepairs++;
        return (run.isUrgent() ? urgent : slow)
                .ofNodes(run.id(), placement, Optional.empty(), () -> polls.isStarted() && !yields(run))
                .thenCompose(done -> done ? end(run) : Async.done());
    }

    private CompletableFuture<Void> end(Run run) {
        Run ended = new Run(
                run.stamp() + 1, run.id(), false, run.began(), ports.loop().wallMicros());
        return (hasLogs || context.reach().isStandIn()
                        ? Async.done()
                        : RepairWatermark.publish(ports, context.settings(), placement, run.began(), Optional.empty()))
                .thenCompose(published -> store(ended));
    }

    private CompletableFuture<Void> store(Run run) {
        return ports.metadata().write(PARTITION, List.of(run.toRow(key)));
    }
}
