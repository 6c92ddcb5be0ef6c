package dev.decant.lab.demo;

import java.io.PrintWriter;

/** Prints each line with the seconds since the demo began. */
final class DemoPrinter {
    private final PrintWriter out;
    private final long began = System.nanoTime();

    DemoPrinter(PrintWriter out) {
        this.out = out;
    }

    void chapter(String format, Object... values) {
        out.println();
        say(format.formatted(values));
    }

    void detail(String format, Object... values) {
        say("  " + format.formatted(values));
    }

    private void say(String line) {
        out.printf("%5.1f s  %s%n", (System.nanoTime() - began) / 1e9, line);
    }
}
