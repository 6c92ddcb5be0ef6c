package dev.decant.lab.bench;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.math.BigDecimal;
import java.math.MathContext;

/** Progress goes to stderr with the seconds since the start, and results to stdout. */
final class Report {
    private static final ObjectMapper JSON =
            new ObjectMapper().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

    private final long began = System.nanoTime();

    void progress(String format, Object... arguments) {
        System.err.printf("%4.0fs %s%n", (System.nanoTime() - began) / 1e9, format.formatted(arguments));
    }

    void result(String format, Object... arguments) {
        System.out.println(format.formatted(arguments));
    }

    /** Gives the seconds that it took. */
    double timed(String what, Runnable work) {
        double seconds = seconds(work);
        result("%s took %.1f s", what, seconds);
        return seconds;
    }

    static double seconds(Runnable work) {
        long start = System.nanoTime();
        work.run();
        return secondsSince(start);
    }

    static double secondsSince(long nanos) {
        return round((System.nanoTime() - nanos) / 1e9);
    }

    void json(Object figures) {
        System.out.println(JSON.valueToTree(figures));
    }

    /** To three digits, which is more than any figure here is good for. */
    static double round(double figure) {
        return Double.isFinite(figure) ? new BigDecimal(figure, new MathContext(3)).doubleValue() : figure;
    }
}
