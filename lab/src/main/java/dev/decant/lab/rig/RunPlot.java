package dev.decant.lab.rig;

import static java.util.stream.Collectors.joining;

import dev.decant.lab.load.LatencyLog.Request;
import dev.decant.lab.rig.BatchTimeline.Progress;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** MB/s above and p99 below, over the time of a run, as SVG. */
final class RunPlot {
    private static final int STEP_SECONDS = 4;
    private static final int LEFT = 50;
    private static final int WIDTH = 1100;
    private static final int HEIGHT = 180;
    private static final int UPPER = 30;
    private static final int LOWER = UPPER + HEIGHT + 40;

    private final List<BatchTimeline> batches;
    private final long from;
    private final int steps;
    private final List<Histogram> reads;
    private final List<Histogram> writes;
    private final StringBuilder svg = new StringBuilder();

    RunPlot(List<BatchTimeline> batches) {
        this.batches = batches;
        from = batches.get(0).quietBefore().from();
        steps = (int) (batches.get(batches.size() - 1).quietAfter().to() - from) / STEP_SECONDS;
        reads = Stream.generate(() -> new Histogram(2)).limit(steps).toList();
        writes = Stream.generate(() -> new Histogram(2)).limit(steps).toList();
    }

    void add(Request request) {
        long step = Math.floorDiv(request.second() - from, STEP_SECONDS);
        if (step >= 0 && step < steps) {
            (request.write() ? writes : reads).get((int) step).recordValue(request.micros());
        }
    }

    String svg() {
        put(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='13'>",
                LEFT + WIDTH + 30, LOWER + HEIGHT + 30);
        put("<rect width='100%%' height='100%%' fill='white'/>");
        for (BatchTimeline batch : batches) {
            band((double) batch.began(), batch.promoted(), "#dcebf7");
            band(batch.promoted(), (double) batch.diskWorkEnded(), "#fbf0d5");
            batch.held().forEach(hold -> band((double) hold.from(), (double) hold.to(), "#c8c8c8"));
        }
        panel(UPPER, "MB/s copied. Blue: until the last promotion. Yellow: disk work. Grey: held", speeds());
        panel(LOWER, "p99 in ms of each 4 s, all sites together. Blue: reads. Red: writes", p99s(reads), p99s(writes));
        for (int minute = 0; minute * 60 <= steps * STEP_SECONDS; minute += 1 + steps * STEP_SECONDS / 900) {
            put(
                    "<text x='%.0f' y='%d' text-anchor='middle'>%d min</text>",
                    x(from + minute * 60.0), LOWER + HEIGHT + 18, minute);
        }
        return svg + "</svg>\n";
    }

    private double[] speeds() {
        double[] speeds = new double[steps];
        for (BatchTimeline batch : batches) {
            double done = 0;
            double all = batch.progress().stream()
                    .mapToDouble(Progress::fraction)
                    .max()
                    .orElse(0);
            for (Progress seen : batch.progress()) {
                if (seen.fraction() > done) {
                    double megabytes = (seen.fraction() - done) / all * batch.bytes() / 1e6;
                    speeds[Math.min(steps - 1, (int) (seen.second() - 1 - from) / STEP_SECONDS)] +=
                            megabytes / STEP_SECONDS;
                    done = seen.fraction();
                }
            }
        }
        return speeds;
    }

    private static double[] p99s(List<Histogram> series) {
        return series.stream().mapToDouble(RoundRatio::p99Millis).toArray();
    }

    /** The scale ends at twice the 95th percentile, if that is lower than the peak, and higher points are drawn at the top. */
    private void panel(int top, String title, double[]... lines) {
        double[] all = Stream.of(lines).flatMapToDouble(Arrays::stream).sorted().toArray();
        double most = 4 * Math.ceil(Math.max(1, Math.min(all[all.length - 1], 2 * all[all.length * 95 / 100])) / 4);
        put("<text x='%d' y='%d'>%s</text>", LEFT, top - 10, title);
        for (int quarter = 0; quarter <= 4; quarter++) {
            int y = top + HEIGHT - quarter * HEIGHT / 4;
            put("<path d='M%d %dh%d' stroke='#0002'/>", LEFT, y, WIDTH);
            put("<text x='%d' y='%d' text-anchor='end'>%.0f</text>", LEFT - 6, y + 4, most * quarter / 4);
        }
        for (int n = 0; n < lines.length; n++) {
            double[] line = lines[n];
            String points = IntStream.range(0, steps)
                    .mapToObj(i -> Math.round(x(from + (i + 0.5) * STEP_SECONDS)) + ","
                            + Math.round(top + HEIGHT * (1 - Math.min(1, line[i] / most))))
                    .collect(joining(" "));
            put("<polyline points='%s' fill='none' stroke='%s'/>", points, n == 0 ? "#1560a8" : "#c23b22");
        }
    }

    private void band(double begins, double ends, String colour) {
        for (int top : List.of(UPPER, LOWER)) {
            put(
                    "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='%s'/>",
                    x(begins), top, Math.max(0, x(ends) - x(begins)), HEIGHT, colour);
        }
    }

    private double x(double second) {
        return LEFT + (second - from) * WIDTH / (steps * STEP_SECONDS);
    }

    @SuppressWarnings("AnnotateFormatMethod") // its annotation is not on the class path
    private void put(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }
}
