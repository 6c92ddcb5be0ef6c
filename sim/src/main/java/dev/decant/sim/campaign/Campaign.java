package dev.decant.sim.campaign;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs a range of seeds, in order, on several threads. Runs share nothing. */
public final class Campaign {
    /** A seed takes about 7 s of CPU. */
    public static final Duration MOST_CPU = Duration.ofMinutes(5);

    private static final Duration PROGRESS_EVERY = Duration.ofSeconds(10);

    private final Simulator simulator;

    private final Seeds seeds;
    private final int mostFailures;
    private final Duration mostCpu;
    private final long startedAt = System.nanoTime();
    private final Map<String, Long> paths = new TreeMap<>();
    private final List<Summary.Failure> failures = new ArrayList<>();
    private long begun;
    private long runs;
    private long moves;
    private long requests;
    private long events;
    private long simulatedSeconds;
    private long fingerprint;

    /** It starts no more runs once so many have failed. A run that takes more CPU than that has failed. */
    public Campaign(Simulator simulator, Seeds seeds, int mostFailures, Duration mostCpu) {
        this.mostCpu = mostCpu;
        this.simulator = simulator;
        this.seeds = seeds;
        this.mostFailures = mostFailures;
        simulator.rarePaths().forEach(path -> paths.put(path, 0L));
    }

    public Summary run(int threads, Consumer<Summary> progress) throws InterruptedException, ExecutionException {
        CompletableFuture<Void> all = CompletableFuture.allOf(Stream.generate(
                        () -> CompletableFuture.runAsync(this::work, task -> new Thread(task, "sim").start()))
                .limit(threads)
                .toArray(CompletableFuture[]::new));
        while (true) {
            try {
                all.get(PROGRESS_EVERY.toSeconds(), TimeUnit.SECONDS);
                return summary();
            } catch (TimeoutException stillRunning) {
                progress.accept(summary());
            }
        }
    }

    private void work() {
        for (OptionalLong seed = next(); seed.isPresent(); seed = next()) {
            try {
                add(BoundedRun.play(simulator, seed.getAsLong(), mostCpu));
            } catch (InterruptedException | ExecutionException failure) {
                throw new CompletionException(failure);
            }
        }
    }

    private synchronized OptionalLong next() {
        boolean isOver = begun == seeds.count() || failures.size() >= mostFailures;
        return isOver ? OptionalLong.empty() : OptionalLong.of(seeds.first() + begun++);
    }

    private synchronized void add(Outcome outcome) {
        runs++;
        moves += outcome.moves();
        requests += outcome.requests();
        events += outcome.events();
        simulatedSeconds += outcome.simulatedSeconds();
        fingerprint += outcome.fingerprint();
        outcome.paths().forEach((path, count) -> paths.merge(path, count, Long::sum));
        if (outcome.failure() != null) {
            failures.add(new Summary.Failure(outcome.seed(), outcome.failure()));
        }
    }

    private synchronized Summary summary() {
        return new Summary(
                runs,
                moves,
                requests,
                events,
                simulatedSeconds,
                (System.nanoTime() - startedAt) / 1e9,
                HexFormat.of().toHexDigits(fingerprint),
                new TreeMap<>(paths),
                failures.stream()
                        .sorted(Comparator.comparingLong(Summary.Failure::seed))
                        .toList());
    }
}
