package dev.decant.mover.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations as the API writes them: a number with {@code ms}, {@code s}, {@code m}, {@code h} or {@code d}. */
public final class Durations {
    private static final Pattern FORM = Pattern.compile("([0-9]{1,13}(?:\\.[0-9]{1,9})?)(ms|s|m|h|d)");
    private static final List<String> UNITS = List.of("d", "h", "m", "s", "ms");
    private static final long[] MILLIS = {86_400_000, 3_600_000, 60_000, 1_000, 1};
    private static final BigDecimal A_CENTURY = BigDecimal.valueOf(36_500 * MILLIS[0]);

    private Durations() {}

    public static Duration parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (parts.matches()) {
            long unit = MILLIS[UNITS.indexOf(parts.group(2))];
            BigDecimal millis = new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(unit));
            if (millis.compareTo(A_CENTURY) <= 0) {
                return Duration.ofMillis(millis.longValue());
            }
        }
        throw new IllegalArgumentException(
                "write a duration as a number with ms, s, m, h or d, such as 24h, and at most 36500d");
    }

    public static String format(Duration duration) {
        long millis = duration.toMillis();
        int unit = 0;
        while (millis % MILLIS[unit] != 0) {
            unit++;
        }
        return millis / MILLIS[unit] + UNITS.get(unit);
    }
}
