package dev.decant.suite;

import static java.lang.Double.parseDouble;

import java.util.List;
import java.util.Locale;

/** What a job takes: its cores on average, and of all else the most at any time. */
record Cost(long seconds, Resources needs) {
    /** A job that nobody has measured is taken to be among the larger and longer ones. */
    static final Cost UNKNOWN = new Cost(400, new Resources(4, 8, 3, 2500));

    static Cost parse(List<String> words) {
        return new Cost(
                Long.parseLong(words.get(0)),
                new Resources(
                        parseDouble(words.get(1)),
                        parseDouble(words.get(2)),
                        parseDouble(words.get(3)),
                        parseDouble(words.get(4))));
    }

    String toLine(String job) {
        return String.format(
                Locale.ROOT,
                "%9d %5.1f %4.1f %5.1f %7.0f  %s",
                seconds,
                needs.cores(),
                needs.memoryGiB(),
                needs.diskGiB(),
                needs.threads(),
                job);
    }
}
