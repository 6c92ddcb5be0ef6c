package dev.decant.operations.backup;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.catalog.BucketMarks;
import dev.decant.store.port.Bucket;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Keeps up a mover's {@link BucketMarks} in one bucket, and warns of another cluster's. */
final class BucketMarker {
    private final BackupBench bench;
    private final String name;
    private final BooleanSupplier hasBackup;
    private final long writer;
    private long count;

    BucketMarker(BackupBench bench, String name, BooleanSupplier hasBackup) {
        this.bench = bench;
        this.name = name;
        this.hasBackup = hasBackup;
        this.writer = bench.ports().loop().random().nextLong();
    }

    PeriodicTask routine() {
        return new PeriodicTask(bench.ports(), bench.store().limits()::bucketMarkEvery, this::round);
    }

    /** A cluster that only restores from the bucket may have no right to write there. */
    private boolean isInUse() {
        return hasBackup.getAsBoolean()
                || bench.settings().placements().all().stream()
                        .anyMatch(it -> it.bucket().equals(name));
    }

    private CompletableFuture<Void> round() {
        if (!isInUse()) {
            return Async.done();
        }
        Bucket bucket = bench.buckets().named(name);
        return bench.store()
                .charters()
                .get()
                .thenCompose(charter -> bench.marks()
                        .find(bucket, charter.cluster(), bench.settings().site()))
                .thenCompose(found -> {
                    found.objection().ifPresent(why -> bench.ports().events().record(Event.BUCKET_SHARED, name, why));
                    return bench.marks().renew(bucket, found, writer, ++count);
                });
    }
}
