package dev.decant.lab.rig;

import dev.decant.lab.rig.BatchTimeline.Period;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** The speed and the CPU of some batches together. A figure that they give no ground for is NaN. */
record BatchCount(List<BatchTimeline> batches, List<MachineCpu> machines) {
    BatchCount only(boolean inTurns) {
        return new BatchCount(
                batches.stream().filter(batch -> batch.inTurns() == inTurns).toList(), machines);
    }

    /** The lower speed of the batches in turns and of the unbroken ones, so that holds cannot be used to catch up. */
    double number() {
        return DoubleStream.of(only(true).mbPerSecond(), only(false).mbPerSecond())
                .filter(Double::isFinite)
                .min()
                .orElse(Double.NaN);
    }

    double mbPerSecond() {
        return sum(batch -> (double) batch.bytes()) / 1e6 / sum(BatchTimeline::secondsToPromote);
    }

    /** The storage machines' CPU while held, over what it would be at the rate of the dearer quiet time beside it. */
    double heldCpuRatio() {
        List<MachineCpu> storage =
                machines.stream().filter(MachineCpu::isStorage).toList();
        return sum(batch -> batch.held().stream()
                        .mapToDouble(hold -> seconds(storage, hold))
                        .sum())
                / sum(batch -> batch.held().stream().mapToLong(Period::seconds).sum()
                        * Math.max(cores(storage, batch.quietBefore()), cores(storage, batch.quietAfter())));
    }

    /** All machines' CPU from a batch's start to the quiet time after it, less what the traffic alone would take. */
    double cpuMicrosPerRow() {
        double extra = sum(batch -> {
            Period busy = new Period(batch.began(), batch.quietAfter().from());
            double traffic = (cores(machines, batch.quietBefore()) + cores(machines, batch.quietAfter())) / 2;
            return seconds(machines, busy) - traffic * busy.seconds();
        });
        return machines.isEmpty() ? Double.NaN : extra * 1e6 / sum(batch -> (double) batch.rows());
    }

    double quietStorageCores() {
        List<MachineCpu> storage =
                machines.stream().filter(MachineCpu::isStorage).toList();
        return sum(batch -> cores(storage, batch.quietBefore())) / batches.size();
    }

    private double sum(ToDoubleFunction<BatchTimeline> figure) {
        return batches.stream().mapToDouble(figure).sum();
    }

    private static double cores(List<MachineCpu> some, Period period) {
        return seconds(some, period) / period.seconds();
    }

    private static double seconds(List<MachineCpu> some, Period period) {
        return some.stream()
                .mapToDouble(machine -> machine.secondsBetween(period.from(), period.to()))
                .sum();
    }
}
