package dev.decant.mover.schedule;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.move.MoveStateMachine;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Times a table's retentions in one site, on the monotonic clock alone: wall clocks may show any time. The next mover
 * goes on from a checkpoint, whose stamp is the milliseconds counted, so that the highest wins. No count is ever above
 * the time that has passed, and a checkpoint that is lost only makes a retention longer.
 */
final class RetentionTimer {
    private static final Duration KEEP = Duration.ofDays(14);
    private static final int PROBES_PER_RETENTION = 32;

    private static final class Count {
        final long seenNanos;

        /** What other movers had counted by {@link #seenNanos}. */
        long earlierMillis;

        long savedAtMillis;
        boolean asked;

        Count(long seenNanos) {
            this.seenNanos = seenNanos;
        }

        long ownMillis(long nanos) {
            return (nanos - seenNanos) / 1_000_000;
        }
    }

    private final Ports ports;
    private final Settings settings;
    private final Limits limits;
    private final MetadataPartition partition;
    private final Runnable lookAgain;
    private final Map<OrderRank, Count> counts = new TreeMap<>();
    private final ReadableTime readable;
    private long restMillis;

    RetentionTimer(Ports ports, Settings settings, GroupOutages outages, String table, Runnable lookAgain) {
        this.readable = new ReadableTime(ports, outages, lookAgain);
        this.ports = ports;
        this.settings = settings;
        this.limits = settings.limits();
        this.partition = MetadataPartition.ofSite("retentions/" + table).keptFor(KEEP);
        this.lookAgain = lookAgain;
    }

    /** Goes on timing the table's retentions, or begins to, and gives those that are over. */
    Set<OrderRank> count(TableFacts facts) {
        List<Order> retaining = facts.driven().stream()
                .flatMap(it -> MoveStateMachine.of(settings).retainingHere(it).stream())
                .toList();
        counts.keySet().retainAll(retaining.stream().map(Order::rank).toList());
        long now = ports.loop().nanos();
        Set<OrderRank> over = new TreeSet<>();
        List<MetadataRow> checkpoints = new ArrayList<>();
        restMillis = limits.slowPoll().toMillis();
        Map<OrderRank, List<Storage>> deleted = new TreeMap<>();
        long probeMillis = restMillis;
        for (Order order : retaining) {
            Count count = counts.computeIfAbsent(order.rank(), rank -> new Count(now));
            resume(order.rank(), count);
            long own = order.isDeletion() ? readable.millis(order.rank()) : count.ownMillis(now);
            long total = count.earlierMillis + own;
            if (own >= nextCheckpoint(count)) {
                count.savedAtMillis = own;
                checkpoints.add(checkpoint(order.rank(), total));
            }
            long left = order.terms().retain().toMillis() - total;
            if (left > 0) {
                long wanted = Math.min(left, nextCheckpoint(count) - own);
                if (order.isDeletion()) {
                    deleted.put(order.rank(), storagesOf(facts, order));
                    probeMillis = Math.min(probeMillis, betweenProbes(order, wanted));
                } else {
                    restMillis = Math.min(restMillis, wanted);
                }
            } else {
                over.add(order.rank());
            }
        }
        if (!deleted.isEmpty()) {
            restMillis = Math.min(restMillis, readable.probe(deleted, probeMillis));
        }
        if (!checkpoints.isEmpty()) {
            Async.detach(ports.metadata().write(partition, checkpoints));
        }
        return over;
    }

    /** The catalog has not answered, without which no deleted table can be read. */
    void interrupt() {
        readable.interrupt();
    }

    /** Not the storage of a creation that never ended, which this site may never have opened, nor one whose sites are all retired. */
    private List<Storage> storagesOf(TableFacts facts, Order deletion) {
        return facts.incarnationOf(deletion.rank())
                .flatMap(TableIncarnation::retained)
                .map(it -> it.viewIn(settings.site()).live().stream()
                        .filter(copy -> !settings.sitesOf(copy).isEmpty())
                        .toList())
                .orElse(List.of());
    }

    /** @param wanted how many more milliseconds this mover waits to see counted */
    private long betweenProbes(Order deletion, long wanted) {
        long period = Math.max(
                limits.firstRetentionCheckpoint().toMillis(),
                deletion.terms().retain().toMillis() / PROBES_PER_RETENTION);
        return readable.isReadable(deletion.rank()) ? Math.min(wanted, period) : period;
    }

    /** From the last count until a retention ends or needs a checkpoint, and at most the slow poll. */
    Duration rest() {
        return Duration.ofMillis(restMillis);
    }

    private static MetadataRow checkpoint(OrderRank rank, long millis) {
        return new MetadataRow(rank.key(), millis, RecordCodec.out().seal());
    }

    /** Soon at first, so that movers which keep restarting still get to the end. */
    private long nextCheckpoint(Count count) {
        long period =
                Math.max(count.savedAtMillis, limits.firstRetentionCheckpoint().toMillis());
        return count.savedAtMillis + Math.min(period, limits.slowPoll().toMillis());
    }

    /** The checkpoint counts as of the read's end: its writer may have been timing the same seconds as this mover. */
    private void resume(OrderRank rank, Count count) {
        if (count.asked) {
            return;
        }
        count.asked = true;
        Async.detach(MetadataReads.line(ports, partition, rank.key())
                .thenAccept(row -> row.ifPresent(saved -> {
                    long own = count.ownMillis(ports.loop().nanos()) + 1;
                    count.earlierMillis = Math.max(0, saved.stamp() - own);
                    lookAgain.run();
                }))
                .whenComplete((read, failure) -> count.asked = failure == null));
    }
}
