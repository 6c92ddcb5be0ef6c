package dev.decant.core.role;

import dev.decant.core.Limits;
import dev.decant.core.Settings;
import dev.decant.core.batch.Drivers;
import dev.decant.core.catalog.Books;
import dev.decant.core.catalog.Catalog;
import dev.decant.core.copy.Crew;
import dev.decant.core.copy.Governor;
import dev.decant.core.copy.Pace;
import dev.decant.core.copy.Passes;
import dev.decant.core.flow.Crowd;
import dev.decant.core.flow.Routine;
import dev.decant.core.flow.Waves;
import dev.decant.core.lease.Handshake;
import dev.decant.core.lease.Runs;
import dev.decant.core.move.Announcer;
import dev.decant.core.move.Lookout;
import dev.decant.core.move.Mover;
import dev.decant.core.move.Notes;
import dev.decant.core.move.Overseer;
import dev.decant.core.move.Purge;
import dev.decant.core.move.Steps;
import dev.decant.core.move.Turns;
import dev.decant.core.plan.RateCap;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import dev.decant.core.repair.RepairCounts;
import dev.decant.core.repair.RepairScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One run of a mover. It drives moves and repairs, and may die at any moment. */
public final class MoverRole {
    private final Crew crew;
    private final Passes passes;
    private final Mover mover;
    private final RepairScheduler repairs;
    private final List<Routine> routines = new ArrayList<>();

    public MoverRole(Ports ports, Settings settings) {
        Limits limits = settings.limits();
        String run = Runs.newRun(ports, settings.name());
        Crowd crowd = new Crowd(limits::moversWave);
        Ports inWaves = Waves.over(ports, crowd);
        Books books = Books.open(inWaves, limits, run);
        crew = new Crew(ports, limits, run);

        Handshake handshake = new Handshake(ports, limits, run, crowd::gather);
        Announcer announcer = new Announcer(handshake, ports.witness());
        RateCap cap = new RateCap(ports, limits);
        Governor governor = new Governor(ports, limits, crew, run, () -> shareOf(cap));
        passes = new Passes(ports, settings, crew, governor.pace());
        Purge purge = new Purge(inWaves, settings, crew, governor);
        Steps steps = new Steps(ports, settings, books.catalog(), books.clerk(), announcer, passes, purge);
        Overseer overseer = new Overseer(ports, crowd, books.catalog(), announcer, new Notes(inWaves, settings));
        mover = new Mover(
                ports,
                settings,
                crew,
                crowd,
                governor,
                new Turns(ports.loop(), settings, crowd, books, announcer, steps, overseer));

        repairs = new RepairScheduler(ports, settings, new Catalog(ports, limits), crew, governor.repairPace());

        routines.add(crew.routine());
        routines.addAll(settings.placements().routines());
        routines.addAll(cap.routines());
        routines.addAll(handshake.routines());
        routines.addAll(new Lookout(ports, limits, mover, books.news(), crew).routines());
        routines.addAll(governor.routines());
        routines.add(passes.helping());
        routines.add(purge.routine());
        routines.add(new Drivers(inWaves, settings, Books.open(inWaves, limits, run + "/batches"), crowd, crew::owns)
                .routine());
        routines.addAll(repairs.routines());
    }

    public void start() {
        routines.forEach(Routine::start);
    }

    /** Leaves the crew, so that the other movers take over at once. */
    public CompletableFuture<Void> stop() {
        routines.forEach(Routine::stop);
        mover.stop();
        repairs.stop();
        return crew.leave();
    }

    public long copiedBytes() {
        return passes.copiedBytes();
    }

    public RepairCounts repairCounts() {
        return repairs.counts();
    }

    /** See {@link RepairScheduler#keepSettled}. */
    public void keepSettled(Supplier<List<Sheet>> sheets) {
        repairs.keepSettled(sheets);
    }

    private long shareOf(RateCap cap) {
        return cap.lastRead().map(site -> Math.max(1, site / crew.size())).orElse(Pace.UNLIMITED);
    }
}
