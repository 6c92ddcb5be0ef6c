package dev.decant.store.transfer;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.Glance;
import dev.decant.store.replica.ReplicaSnapshot;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The markers that a collecting move leaves out: the old ones that have no entry beyond the baseline. Every site had those before any
 * began its fill, so no fill and no step's carry can have brought the target what they hide. It blocks.
 */
final class SettledMarkers implements Predicate<Glance> {
    private final long floor;
    private final boolean lacksBaseline;
    private final Supplier<Predicate<Glance>> lateKeys;
    private @Nullable Predicate<Glance> isLate;

    SettledMarkers(Optional<Sieve> sieve, ReplicaSnapshot snapshot, Shard shard, KeySpan span, StoreLimits limits) {
        Optional<LogVector> baseline = sieve.flatMap(Sieve::baseline).map(TransferCalls.Baseline::vector);
        floor = sieve.map(Sieve::floor).orElse(0L);
        lacksBaseline = baseline.isPresent() && !snapshot.vector().covers(baseline.get());
        lateKeys = () -> baseline.isEmpty() || lacksBaseline
                ? row -> true
                : NewKeys.of(snapshot, shard, baseline.get(), span, limits.carriedKeys());
    }

    @Override
    public boolean test(Glance row) {
        if (!row.isMarkerUpTo(floor)) {
            return false;
        }
        if (isLate == null) {
            isLate = lateKeys.get();
        }
        return !isLate.test(row) || !Safeguard.KEEP_LATE_MARKERS.holds();
    }

    boolean has(Row row) {
        return floor != 0 && test(new Glance.Whole(row));
    }

    /** Whether another site's fill may lack the row, which must then be logged. If the baseline has been lost, that is any. */
    boolean mayDifferBySite(Glance row) {
        return lacksBaseline || row.isMarkerUpTo(floor);
    }
}
