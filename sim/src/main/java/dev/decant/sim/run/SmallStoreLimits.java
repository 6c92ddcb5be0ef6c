package dev.decant.sim.run;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import dev.decant.protocol.row.Row;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.nodes.SimulatedBucket;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.store.Backend;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.Map;

/** Bounds so small that a dozen rows need pages, and a few writes outgrow a log. */
record SmallStoreLimits(
        int pageBytes,
        int keysAtOnce,
        int apartBytes,
        int leastFileBytes,
        int streamPages,
        Duration nearBatchEvery,
        Duration farBatchEvery,
        Duration catalogBatchEvery,
        Duration logLasts,
        long logBytes,
        int pieceBytes,
        int leafRows,
        int carriedKeys,
        Duration backstopEvery)
        implements StoreLimits {
    static SimulatedStore.Shape drawShape(SeededRandom random, Duration lease) {
        Map<String, Integer> rings = Map.of(
                Backend.CATALOG,
                random.oneOf(1, 2, 3, 3, 3, 3, 3, 4),
                "hot",
                random.oneOf(1, 2, 3, 3, 3, 3, 4, 5),
                "cold",
                random.oneOf(1, 2, 3, 3, 3, 3));
        return new SimulatedStore.Shape(rings, lease, draw(random));
    }

    /** Rows that are kept apart also count as large ones, two of which are read at a time. */
    @Override
    public int largeRowBytes() {
        return Math.min(apartBytes, StoreLimits.super.largeRowBytes());
    }

    @Override
    public int largeReadBytesAtOnce() {
        return 2 * largeRowBytes();
    }

    @Override
    public int partBytes() {
        return Math.min(pageBytes / 3, StoreLimits.super.partBytes());
    }

    /** A third of the runs send all files in calls, as between sites and below format level 5. */
    @Override
    public long offeredBytes() {
        return leafRows == 3 ? 0 : StoreLimits.super.offeredBytes();
    }

    /** Slow streams are cheaper, and leave a write on just two disks for longer. */
    private static SmallStoreLimits draw(SeededRandom random) {
        StoreLimits real = StoreLimits.STANDARD;
        boolean pages = random.chance(0.2);
        return new SmallStoreLimits(
                pages ? random.oneOf(300, 2000) : real.pageBytes(),
                pages ? random.oneOf(2, 16) : real.keysAtOnce(),
                random.chance(0.2) ? Row.HEADER_BYTES + 3 : real.apartBytes(),
                random.oneOf(1, 1, real.leastFileBytes()),
                random.oneOf(3, real.streamPages()),
                random.oneOf(real.nearBatchEvery(), ofMillis(400), ofMillis(1500)),
                random.oneOf(real.farBatchEvery(), ofMillis(1000)),
                random.oneOf(real.catalogBatchEvery(), ofMillis(50), ofMillis(50)),
                random.oneOf(ofSeconds(30), real.logLasts(), real.logLasts()),
                random.oneOf(1000L, 10_000L, real.logBytes(), real.logBytes(), real.logBytes()),
                pages ? 150 : real.pieceBytes(),
                random.oneOf(1, 3, real.leafRows()),
                pages ? 2 : real.carriedKeys(),
                random.chance(0.1) ? ofMinutes(3) : real.backstopEvery());
    }

    /**
     * With a log of a few entries, the catalog is compared in full all the time. With pages of a few rows too, that takes hundreds
     * of round trips, and each step of a move waits for one. The sites must then be near for a recovery to end in minutes.
     */
    boolean needsNearSites() {
        return pageBytes < StoreLimits.STANDARD.pageBytes() && logBytes < StoreLimits.STANDARD.logBytes();
    }

    /** From one row to all that a shard has. */
    @Override
    public int archiveBlockBytes() {
        return 60 * leafRows;
    }

    @Override
    public Duration claimsEvery() {
        return ofSeconds(15);
    }

    /** With a little more for a slow call and a clock that drifts. */
    @Override
    public Duration putsLandWithin() {
        return SimulatedBucket.LATEST.plusSeconds(10);
    }

    @Override
    public Duration archiveSweepEvery() {
        return ofSeconds(40);
    }

    @Override
    public Duration endedRowsStay() {
        return ofMinutes(2);
    }

    @Override
    public Duration erasuresLast() {
        return ofMinutes(2);
    }

    @Override
    public Duration rollCallEvery() {
        return Duration.ofSeconds(5);
    }
}
