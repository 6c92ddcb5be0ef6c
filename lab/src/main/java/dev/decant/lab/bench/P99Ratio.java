package dev.decant.lab.bench;

import dev.decant.lab.rig.LocalRun;
import dev.decant.lab.rig.WorstRatios;

/** {@link WorstRatios} as the benchmarks print them. */
record P99Ratio(double read, double write, double moving) {

    /** Also prints what each ratio rests on. */
    static P99Ratio report(LocalRun run, Report report) {
        run.ratios().forEach((name, ratio) -> report.result("p99 of %-22s %s", name, ratio));
        report.result(
                "while held, over the quiet times: p99 x%.2f, the nodes' CPU x%.2f",
                run.heldP99Ratio(), run.heldCpuRatio());
        if (!run.hasEnoughSamples()) {
            report.result("too few requests for these ratios to count: raise the rate, or move more");
        }
        WorstRatios worst = run.p99Ratio();
        return new P99Ratio(Report.round(worst.read()), Report.round(worst.write()), Report.round(worst.moving()));
    }
}
