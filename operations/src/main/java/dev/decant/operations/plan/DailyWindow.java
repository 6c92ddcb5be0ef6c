package dev.decant.operations.plan;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A part of each day in UTC, such as {@code 01:00-06:00}. It may span midnight. The figures are minutes of the day. */
public record DailyWindow(int from, int to) {
    private static final int DAY = 24 * 60;
    private static final Pattern FORM =
            Pattern.compile("([01][0-9]|2[0-3]):([0-5][0-9])-([01][0-9]|2[0-3]|24(?=:00)):([0-5][0-9])");

    public static DailyWindow parse(String text) {
        Matcher parts = FORM.matcher(text);
        PlanGoal.require(
                parts.matches() && minutes(parts, 1) != minutes(parts, 3),
                "window",
                "must be two different times in UTC, such as 01:00-06:00");
        return new DailyWindow(minutes(parts, 1), minutes(parts, 3));
    }

    private static int minutes(Matcher parts, int first) {
        return 60 * Integer.parseInt(parts.group(first)) + Integer.parseInt(parts.group(first + 1));
    }

    boolean contains(long micros) {
        int minute = Math.floorMod(micros / 60_000_000, DAY);
        return from < to ? from <= minute && minute < to : from <= minute || minute < to;
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%02d:%02d-%02d:%02d", from / 60, from % 60, to / 60, to % 60);
    }
}
