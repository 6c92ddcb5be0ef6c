package dev.decant.sim.run;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.decant.mover.config.Limits;
import dev.decant.sim.machine.SeededRandom;
import java.time.Duration;

/**
 * Bounds so small, and periods so short, that a few rows and a few minutes reach what takes gigabytes and days. Polls
 * are mostly slower than in production, as idle polling is what a simulated second costs.
 */
record SmallLimits(
        Duration heartbeat,
        Duration logKeep,
        int logBacklog,
        int tablesPerAnnouncement,
        int cachedTables,

        int partitionPageLines,
        int pageRows,
        long pageBytes,
        long chunkBytes,
        long sliceBytes,
        int slicesToShare,
        int movesAtOnce,
        Duration notificationPollBusy,
        Duration notificationPollIdle,
        Duration roundRest,
        Duration repairRound,
        Duration replaceAfter)
        implements Limits {

    static SmallLimits draw(SeededRandom random, Duration lease, boolean isFair) {
        Limits real = Limits.STANDARD;
        boolean slices = random.chance(0.3);
        boolean eagerPolls = random.chance(0.05);
        return new SmallLimits(
                ofMillis(random.oneOf(500, 1000, 1000)),
                lease.multipliedBy(3),
                random.oneOf(2, real.logBacklog()),
                random.oneOf(1, real.tablesPerAnnouncement()),
                !isFair && random.chance(0.1) ? 5 : real.cachedTables(),
                random.chance(0.25) ? 7 : real.partitionPageLines(),
                slices ? random.oneOf(1, 3) : real.pageRows(),
                slices ? 5 : real.pageBytes(),
                slices ? 10 : real.chunkBytes(),
                slices ? 15 : real.sliceBytes(),
                2,
                random.oneOf(1, real.movesAtOnce(), real.movesAtOnce(), real.movesAtOnce()),
                eagerPolls ? real.notificationPollBusy() : ofMillis(150),
                eagerPolls ? real.notificationPollIdle() : ofMillis(700),
                ofSeconds(random.oneOf(10, 30)),
                ofSeconds(random.oneOf(4, 15, 60)),
                random.oneOf(ofSeconds(5), ofSeconds(20), real.replaceAfter()));
    }

    @Override
    public Duration batchRound() {
        return heartbeat.multipliedBy(2);
    }

    @Override
    public Duration placementPoll() {
        return heartbeat.multipliedBy(2);
    }

    /** In half of the runs, servers answer handshakes directly. */
    @Override
    public int leastServersToTell() {
        return roundRest.equals(ofSeconds(10)) ? 1 : Limits.super.leastServersToTell();
    }

    /** In two runs of three, servers load their views in bulk at once, and again after each miss. */
    @Override
    public int missesWhenCold() {
        return heartbeat.equals(ofSeconds(1)) ? 0 : Limits.super.missesWhenCold();
    }

    @Override
    public int missesWhenWarm() {
        return 1;
    }

    @Override
    public int viewSlices() {
        return 2;
    }

    @Override
    public Duration shortRound() {
        return ofMillis(100);
    }

    @Override
    public Duration fullRepairRest() {
        return ofSeconds(150);
    }

    @Override
    public Duration lostDeletionRetain() {
        return ofSeconds(3);
    }

    @Override
    public int rulingsInRecord() {
        return logBacklog == 2 ? 1 : Limits.super.rulingsInRecord();
    }

    /** Without any, failed writes land as late as they can. */
    @Override
    public long bytesInBequests() {
        return tablesPerAnnouncement == 1 ? 0 : Limits.super.bytesInBequests();
    }

    @Override
    public Duration deadMirrorPatience() {
        return replaceAfter.toSeconds() <= 20 ? replaceAfter : Limits.super.deadMirrorPatience();
    }

    @Override
    public Duration epochLength() {
        return countStep();
    }

    @Override
    public int batchWindow() {
        return 2;
    }

    @Override
    public int firstPageRows() {
        return Math.min(pageRows, Limits.super.firstPageRows());
    }
}
