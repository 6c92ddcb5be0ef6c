package dev.decant.sim.campaign;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Plays one seed on a thread of its own, and fails it if it computes far longer than any seed should. Simulated time
 * cannot bound a run, as a loop may stand at one instant. The bound is in CPU time, so a crowded machine fails no seed.
 */
public final class BoundedRun extends Thread {
    static final String NEVER_ENDED = "it had not ended";

    private static final Duration LOOK_EVERY = Duration.ofMillis(200);
    private static final int STACK_LINES = 40;

    private final Simulator simulator;
    private final long seed;
    private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private volatile LongSupplier simulatedNanos = () -> 0;

    private BoundedRun(Simulator simulator, long seed) {
        super("sim-" + seed);
        this.simulator = simulator;
        this.seed = seed;
        // A loop within one event never sees the interrupt, and must not keep the JVM alive.
        setDaemon(true);
    }

    /** A world says where its time can be read. On any other thread that does nothing. */
    public static void readTimeFrom(LongSupplier nanos) {
        if (currentThread() instanceof BoundedRun run) {
            run.simulatedNanos = nanos;
        }
    }

    /** Whether the calling run has been given up, and should stop taking a core. */
    public static boolean isGivenUp() {
        return currentThread() instanceof BoundedRun run && run.isInterrupted();
    }

    static Outcome play(Simulator simulator, long seed, Duration mostCpu)
            throws InterruptedException, ExecutionException {
        BoundedRun run = new BoundedRun(simulator, seed);
        run.start();
        while (true) {
            try {
                return run.outcome.get(LOOK_EVERY.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException stillRunning) {
                Duration cpu =
                        Duration.ofNanos(ManagementFactory.getThreadMXBean().getThreadCpuTime(run.getId()));
                if (cpu.compareTo(mostCpu) > 0) {
                    return run.giveUp(cpu);
                }
            }
        }
    }

    @Override
    public void run() {
        try {
            outcome.complete(simulator.run(seed, null));
        } catch (RuntimeException | Error crash) {
            outcome.completeExceptionally(new IllegalStateException("seed " + seed, crash));
        }
    }

    private Outcome giveUp(Duration cpu) {
        String stack = Arrays.stream(getStackTrace())
                .filter(frame -> frame.getClassName().startsWith("dev.decant."))
                .limit(STACK_LINES)
                .map(frame -> "\n    at " + frame)
                .collect(Collectors.joining());
        String failure = String.format(
                Locale.ROOT,
                "%s after %d s of CPU, at %.6f s of simulated time%s",
                NEVER_ENDED,
                cpu.toSeconds(),
                simulatedNanos.getAsLong() / 1e9,
                stack);
        interrupt();
        return new Outcome(seed, 0, 0, 0, 0, 0, Map.of(), failure);
    }
}
