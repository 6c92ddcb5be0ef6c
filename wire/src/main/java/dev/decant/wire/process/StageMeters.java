package dev.decant.wire.process;

import dev.decant.protocol.port.FillStage;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** The metrics of each {@link FillStage} that this process has met. Threads of the idle class use it, so it takes no lock. */
final class StageMeters {
    private record Counts(LongAdder begun, LongAdder ended, LongAdder nanos) {}

    private final MeterRegistry meters;
    private final Map<FillStage, Counts> counts = new ConcurrentHashMap<>();

    StageMeters(MeterRegistry meters) {
        this.meters = meters;
    }

    /** Gives what ends the stage. */
    Runnable begin(FillStage stage) {
        Counts its = counts.computeIfAbsent(stage, this::register);
        long began = System.nanoTime();
        its.begun.increment();
        return () -> {
            its.nanos.add(System.nanoTime() - began);
            its.ended.increment();
        };
    }

    private Counts register(FillStage stage) {
        String name = stage.name().toLowerCase(Locale.ROOT).replace('_', '-');
        Counts its = new Counts(new LongAdder(), new LongAdder(), new LongAdder());
        Gauge.builder("decant.fill.pieces", () -> its.begun.sum() - its.ended.sum())
                .description("Pieces of fills that are in this stage")
                .tag("stage", name)
                .register(meters);
        FunctionCounter.builder("decant.fill.passed", its.ended, LongAdder::doubleValue)
                .description("Pieces of fills that have left this stage")
                .tag("stage", name)
                .register(meters);
        FunctionCounter.builder("decant.fill.seconds", its.nanos, it -> it.doubleValue() / 1e9)
                .description("How long those pieces were in this stage")
                .tag("stage", name)
                .register(meters);
        return its;
    }
}
