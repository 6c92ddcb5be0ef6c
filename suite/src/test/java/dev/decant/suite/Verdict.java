package dev.decant.suite;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** How a job ended, and how many of its tests ended in each way. */
record Verdict(Status status, int passed, int failed, int skipped, String why) {
    private static final int MOST_LINES = 20;
    private static final int LONGEST_LINE = 400;

    enum Status {
        PASSED("ok"),
        OPEN_BUG("expected to fail"),
        EXCUSED("UNSURE, excused"),
        UNSURE("UNSURE, so FAILED"),
        FAILED("FAILED");

        final String label;

        Status(String label) {
            this.label = label;
        }
    }

    /** Of a job that is one test. */
    static Verdict of(Status status, String why) {
        return switch (status) {
            case PASSED -> new Verdict(status, 1, 0, 0, why);
            case OPEN_BUG, EXCUSED -> new Verdict(status, 0, 0, 1, why);
            case UNSURE, FAILED -> new Verdict(status, 0, 1, 0, why);
        };
    }

    /** Of a job that did not say what it should have said at its end. */
    static Verdict missing(int exitCode, List<String> output) {
        List<String> end = output.subList(Math.max(0, output.size() - MOST_LINES), output.size());
        return of(Status.FAILED, "it ended with " + exitCode + " and no verdict, after:\n" + brief(end));
    }

    static String brief(List<String> lines) {
        return lines.stream()
                .filter(line -> !line.isBlank())
                .limit(MOST_LINES)
                .map(line -> line.substring(0, Math.min(line.length(), LONGEST_LINE)))
                .collect(joining("\n"));
    }

    boolean failsTheRun() {
        return status == Status.FAILED || status == Status.UNSURE;
    }
}
