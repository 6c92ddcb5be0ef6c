package dev.decant.wire.process;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A process's metrics, beginning with those of the process itself. */
public final class Meters {
    private static final Duration PROBE_EVERY = Duration.ofMillis(250);

    private Meters() {}

    public static PrometheusMeterRegistry of(NettyLoop loop) {
        PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        Runtime jvm = Runtime.getRuntime();
        Gauge.builder("decant.heap.used.bytes", () -> jvm.totalMemory() - jvm.freeMemory())
                .description("Heap in use, garbage included")
                .register(meters);
        Gauge.builder("decant.heap.limit.bytes", jvm::maxMemory)
                .description("The most heap that this process may use")
                .register(meters);
        FunctionCounter.builder("process.cpu.seconds", jvm, ignored -> cpuSeconds())
                .description("User and system CPU time")
                .register(meters);
        Timer lag = Timer.builder("decant.loop.lag")
                .description("How late the loop runs a timer: it grows with overload and with pauses")
                .register(meters);
        FunctionCounter.builder("decant.collector.pause.seconds", jvm, ignored -> pausedSeconds())
                .description("How long the garbage collector has stopped all threads")
                .register(meters);
        loop.countLongTurnsIn(new Stalls(meters));
        loop.execute(() -> probe(loop, lag));
        return meters;
    }

    private static double pausedSeconds() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum()
                / 1000.0;
    }

    private static double cpuSeconds() {
        return ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toMillis()
                / 1000.0;
    }

    private static void probe(NettyLoop loop, Timer lag) {
        long due = loop.nextMultipleOf(PROBE_EVERY);
        loop.after(Duration.ofNanos(due - loop.nanos()), () -> {
            lag.record(loop.nanos() - due, TimeUnit.NANOSECONDS);
            probe(loop, lag);
        });
    }
}
