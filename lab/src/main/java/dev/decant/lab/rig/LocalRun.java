package dev.decant.lab.rig;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.decant.lab.load.LatencyLog.Request;
import dev.decant.lab.load.SiteConnections;
import dev.decant.lab.load.Traffic;
import dev.decant.lab.rig.BatchTimeline.Period;
import dev.decant.lab.rig.RoundRatio.Round;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The rig's way of driving and counting batches, for a benchmark whose clients and cluster are on this machine. */
public final class LocalRun implements AutoCloseable {
    private static final int TIME_LIMIT_SECONDS = 3_600;
    private static final int LEAST_SAMPLES = 10_000;

    /**
     * @param promotedSeconds until the last promotion, without the time that was held
     * @param diskWorkSeconds from there until all was purged and compacted, likewise
     */
    public record Applied(double promotedSeconds, double diskWorkSeconds, double slowestStatusSeconds) {}

    private final List<SiteConnections> sites;
    private final Traffic traffic;
    private final Supplier<Map<String, Double>> cpuSeconds;
    private final boolean endsAtPurge;
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
    private final Map<String, List<MachineCpu.Sample>> cpu = new HashMap<>();
    private final Queue<Request> uncounted = new ConcurrentLinkedQueue<>();
    private final List<BatchTimeline> batches = new ArrayList<>();
    private final LatencyCount latencies = new LatencyCount(List.of());
    private final List<Period> quietTimes = new ArrayList<>();

    /** The held slots take the place of what is measured, and the quiet times that of what is held. */
    private final Round heldReads = new Round();

    private final Round heldWrites = new Round();
    private final Histogram running = new Histogram(3);

    /**
     * It returns after a first quiet time.
     *
     * @param cpuSeconds so far, by kind of process
     * @param endsAtPurge whether a batch ends at its last purge, without waiting for compactions
     */
    public LocalRun(
            List<SiteConnections> sites,
            Traffic traffic,
            Supplier<Map<String, Double>> cpuSeconds,
            Duration quiet,
            boolean endsAtPurge) {
        this.sites = sites;
        this.traffic = traffic;
        this.cpuSeconds = cpuSeconds;
        this.endsAtPurge = endsAtPurge;
        traffic.tell(uncounted::add);
        sampleCpu();
        var unused = sampler.scheduleAtFixedRate(
                this::sampleCpu, 1000 - System.currentTimeMillis() % 1000, 1000, MILLISECONDS);
        quietTimes.add(BatchDriver.quiet(quiet.toSeconds()));
    }

    /** Returns after the quiet time that follows. A batch here may be shorter than a round, so the held slot is the second or the first. */
    public Applied apply(String plan, boolean inTurns) {
        BatchDriver driver = new BatchDriver(
                sites,
                inTurns ? OptionalInt.of((batches.size() + 1) % 2) : OptionalInt.empty(),
                endsAtPurge,
                quietTimes.get(quietTimes.size() - 1),
                TIME_LIMIT_SECONDS);
        BatchTimeline batch = driver.apply(plan);
        if (!batch.unfinished().isEmpty()) {
            throw new IllegalStateException(batch.name() + ": " + batch.unfinished());
        }
        sampleCpu();
        batches.add(batch);
        latencies.include(batch);
        quietTimes.add(batch.quietAfter());
        for (Request request = uncounted.poll(); request != null; request = uncounted.poll()) {
            count(request, batch);
        }
        return new Applied(batch.secondsToPromote(), batch.secondsOfDiskWork(), driver.slowestLookSeconds());
    }

    private void count(Request request, BatchTimeline batch) {
        latencies.add(request);
        Round round = request.write() ? heldWrites : heldReads;
        if (latencies.isHeld(request.second())) {
            round.measured().recordValue(request.micros());
        } else if (quietTimes.stream().anyMatch(it -> it.has(request.second()))) {
            round.held().recordValue(request.micros());
        } else if (batch.began() <= request.second() && request.second() < batch.diskWorkEnded()) {
            running.recordValue(request.micros());
        }
    }

    /** Whether both sides of the ratios of reads and writes have enough requests. Those of moving tables may have fewer. */
    public boolean hasEnoughSamples() {
        return Stream.of(false, true)
                .map(write -> latencies.undiluted(write).get(LatencyCount.UNTIL_PROMOTED))
                .allMatch(it -> it != null && Math.min(it.samples(), it.heldSamples()) >= LEAST_SAMPLES);
    }

    public WorstRatios p99Ratio() {
        return WorstRatios.of(latencies.undiluted(false), latencies.undiluted(true));
    }

    /** Every ratio with its milliseconds, its interval and its requests. */
    public Map<String, RoundRatio> ratios() {
        Map<String, RoundRatio> all = new TreeMap<>();
        for (boolean write : List.of(false, true)) {
            String kind = write ? "writes, " : "reads, ";
            latencies.undiluted(write).forEach((name, ratio) -> all.put(kind + name, ratio));
        }
        return all;
    }

    /** The worse of reads' and writes' p99 while held, over that in the quiet times. It shows what moves hide in the holds. */
    public double heldP99Ratio() {
        return Math.max(heldReads.ratio(), heldWrites.ratio());
    }

    /** Of reads and writes together. */
    public double runningP99Millis() {
        return RoundRatio.p99Millis(running);
    }

    public double heldCpuRatio() {
        return count(machines().values().stream().toList()).heldCpuRatio();
    }

    /** The lower of the speeds in turns and unbroken. */
    public double mbPerSecond() {
        return count(List.of()).number();
    }

    public long bytes() {
        return batches.stream().mapToLong(BatchTimeline::bytes).sum();
    }

    /** By kind of process, less what the traffic alone would take. */
    public Map<String, Double> cpuMicrosPerRow() {
        Map<String, Double> byKind = new TreeMap<>();
        machines().forEach((kind, it) -> byKind.put(kind, count(List.of(it)).cpuMicrosPerRow()));
        return byKind;
    }

    private BatchCount count(List<MachineCpu> machines) {
        return new BatchCount(batches, machines);
    }

    private synchronized Map<String, MachineCpu> machines() {
        Map<String, MachineCpu> machines = new HashMap<>();
        cpu.forEach((kind, samples) -> machines.put(kind, new MachineCpu(kind, samples)));
        return machines;
    }

    private synchronized void sampleCpu() {
        long second = Math.round(System.currentTimeMillis() / 1e3);
        cpuSeconds
                .get()
                .forEach((kind, spent) -> cpu.computeIfAbsent(kind, any -> new ArrayList<>())
                        .add(new MachineCpu.Sample(second, kind.equals("storage"), spent)));
    }

    @Override
    public void close() {
        traffic.tell(any -> {});
        sampler.shutdownNow();
    }
}
