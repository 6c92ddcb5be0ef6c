package dev.decant.storage;

import dev.decant.budget.WorkBudget;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.storage.disk.CompactionBudget;
import dev.decant.storage.disk.DiskActivity;
import dev.decant.storage.work.SyncRestraint;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Ties a node's disks to its budget: what they do for clients sets it, and their compaction obeys it. */
final class NodeBudget implements DiskActivity, CompactionBudget {
    private static final Duration SAMPLE_EVERY = Duration.ofMillis(500);

    /** Less background work than this in a sample leaves it a quiet one. */
    private static final long QUIET_NANOS = SAMPLE_EVERY.toNanos() / 100;

    private final WorkBudget budget;
    private final SyncRestraint restraint = new SyncRestraint();
    private final Timer syncs;
    private final Counter fromMemory;
    private final Counter fromFiles;
    private final Counter ingestedAsFiles;
    private final Counter ingestedAsWrites;
    private long spentNanos;

    NodeBudget(WorkBudget budget, MeterRegistry meters) {
        this.budget = budget;
        syncs = Timer.builder("decant.storage.sync")
                .description("How long a synced write takes")
                .register(meters);
        var lookups = Counter.builder("decant.storage.lookups")
                .description("Rows of tables that were looked up by their keys")
                .withRegistry(meters);
        fromMemory = lookups.withTag("from", "memory");
        fromFiles = lookups.withTag("from", "files");
        var ingested = Counter.builder("decant.storage.ingested.bytes")
                .description("What copies have brought")
                .withRegistry(meters);
        ingestedAsFiles = ingested.withTag("as", "files");
        ingestedAsWrites = ingested.withTag("as", "writes");
    }

    void start(ProtocolLoop loop) {
        budget.start();
        sample(loop);
    }

    private void sample(ProtocolLoop loop) {
        loop.inStep(SAMPLE_EVERY, () -> sample(loop));
        long spent = budget.spentNanos() - spentNanos;
        spentNanos += spent;
        budget.restrainTo(restraint.sample(spent > QUIET_NANOS));
    }

    @Override
    public void lookedUp(int rows, boolean wereInMemory) {
        budget.countRequests(rows);
        (wereInMemory ? fromMemory : fromFiles).increment(rows);
    }

    @Override
    public long rowsLookedUp() {
        return (long) (fromMemory.count() + fromFiles.count());
    }

    @Override
    public void synced(long nanos, boolean isForClients) {
        syncs.record(nanos, TimeUnit.NANOSECONDS);
        if (isForClients) {
            restraint.synced(nanos);
        }
    }

    @Override
    public void ingested(long bytes, boolean asFiles) {
        (asFiles ? ingestedAsFiles : ingestedAsWrites).increment((double) bytes);
    }

    @Override
    public boolean isHeld() {
        return budget.isHeld();
    }

    @Override
    public boolean isFilling() {
        return budget.isFilling();
    }

    @Override
    public double cores() {
        return budget.cores();
    }

    @Override
    public void charge(long cpuNanos) {
        budget.charge(cpuNanos);
    }
}
