package dev.decant.server.monitoring;

import dev.decant.protocol.level.Release;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.server.json.Json;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Every five seconds a process writes down how it is. No promise rests on that. */
public final class ProcessHealth {
    static final Duration EVERY = Duration.ofSeconds(5);
    static final MetadataPartition PARTITION = MetadataPartition.ofSite("pulse").keptFor(Duration.ofMinutes(10));

    /**
     * A report's key is {@code NAME/RANDOM+RELEASE} and this, as release 0.6.0 refuses a new field in the report itself. Its movers
     * take a process whose key ends otherwise for one of an even earlier release.
     */
    private static final String MARK = "+safely+collects";

    private static final Pattern RELEASE = Pattern.compile("/[0-9a-f]+\\+([^+/]+)" + Pattern.quote(MARK) + "$");

    public record Who(String name, String role, String url) {
        public Who {
            Objects.requireNonNull(name);
        }
    }

    /** {@code atMillis} is by the process's own clock. */
    record Beat(
            Who who,
            long atMillis,
            boolean ready,
            double requestsPerSecond,
            double readP99Millis,
            double writeP99Millis,
            double moveMbPerSecond) {
        Beat {
            Objects.requireNonNull(who);
        }
    }

    private final Ports ports;
    private final Who who;
    private final BooleanSupplier ready;
    private final RequestMetrics traffic;
    private final LongSupplier copiedBytes;
    private final PeriodicTask beats;
    private final String run;
    private long counter;
    private long lastAt;
    private double lastCopied;

    public ProcessHealth(
            Ports ports,
            Who who,
            BooleanSupplier ready,
            RequestMetrics traffic,
            LongSupplier copiedBytes,
            MeterRegistry meters) {
        this.ports = ports;
        this.who = who;
        this.ready = ready;
        this.traffic = traffic;
        this.copiedBytes = copiedBytes;
        this.beats = new PeriodicTask(ports, () -> EVERY, this::beat);
        this.run = who.name() + "/"
                + HexFormat.of().toHexDigits(ports.loop().random().nextInt()) + "+" + Release.THIS.name() + MARK;
        this.lastAt = ports.loop().nanos();
        FunctionCounter.builder("decant.copied.bytes", copiedBytes, LongSupplier::getAsLong)
                .description("Logical bytes that this process has copied for moves")
                .register(meters);
        Gauge.builder("decant.ready", () -> ready.getAsBoolean() ? 1 : 0)
                .description("Whether /readyz says yes; for a server, that it holds its lease")
                .tag("role", who.role())
                .register(meters);
        ReleaseGauges.register(meters, ports.level());
    }

    static String releaseOf(String key) {
        Matcher told = RELEASE.matcher(key);
        return told.find() ? told.group(1) : Release.UNTOLD.name();
    }

    public void start() {
        beats.start();
    }

    /** A process that was stopped on purpose leaves the status page, and one that died stays on it for a while. */
    public CompletableFuture<Void> stop() {
        beats.stop();
        return ports.metadata().erase(PARTITION, run, run, counter);
    }

    private CompletableFuture<Void> beat() {
        double seconds = Math.max(1, (ports.loop().nanos() - lastAt) / 1e9);
        double copied = copiedBytes.getAsLong() - lastCopied;
        lastAt = ports.loop().nanos();
        lastCopied += copied;
        RequestMetrics.Sample sample = traffic.takeSample();
        Beat beat = new Beat(
                who,
                ports.loop().wallMicros() / 1000,
                ready.getAsBoolean(),
                sample.requests() / seconds,
                sample.readP99Millis(),
                sample.writeP99Millis(),
                copied / 1e6 / seconds);
        return ports.metadata().write(PARTITION, List.of(new MetadataRow(run, ++counter, encode(beat))));
    }

    private static byte[] encode(Beat beat) {
        return Json.writeStored(beat);
    }
}
