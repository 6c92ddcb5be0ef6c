package dev.decant.cli.terminal;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** Quantities as people write them. Sizes are decimal, as disks and networks are sold; what is unknown is a dash. */
public final class Units {
    private static final Pattern QUANTITY = Pattern.compile("(-?\\d{1,12}(?:\\.\\d+)?) ?([a-zA-Z]+)");
    private static final List<String> SIZES = List.of("B", "kB", "MB", "GB", "TB", "PB");
    private static final Map<String, Long> MILLIS =
            Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

    private Units() {}

    public static String bytes(@Nullable Number bytes) {
        if (bytes == null) {
            return "-";
        }
        double size = bytes.doubleValue();
        int unit = 0;
        for (; size >= 999.95 && unit < SIZES.size() - 1; unit++) {
            size /= 1_000;
        }
        return String.format(Locale.ROOT, unit == 0 ? "%.0f %s" : "%.1f %s", size, SIZES.get(unit));
    }

    public static String seconds(@Nullable Number seconds) {
        if (seconds == null) {
            return "-";
        }
        long s = Math.round(seconds.doubleValue());
        if (s < 60) {
            return s + "s";
        }
        if (s < 3_600) {
            return s / 60 + "m" + unlessZero(s % 60, "s");
        }
        return s < 86_400
                ? s / 3_600 + "h" + unlessZero(s / 60 % 60, "m")
                : s / 86_400 + "d" + unlessZero(s / 3_600 % 24, "h");
    }

    private static String unlessZero(long amount, String unit) {
        return amount == 0 ? "" : amount + unit;
    }

    public static String decimal(@Nullable Double value) {
        return value == null ? "-" : String.format(Locale.ROOT, "%,.1f", value);
    }

    /** Rounds down, so that 100% means done. */
    public static String percent(double fraction) {
        return (int) (fraction * 100) + "%";
    }

    public static String count(long count, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
    }

    public static Duration parseDuration(String text) {
        Matcher quantity = QUANTITY.matcher(text);
        if (!quantity.matches() || !MILLIS.containsKey(quantity.group(2))) {
            throw new TypeConversionException("'" + text + "' is not a duration such as 500ms, 90s, 15m, 24h or 30d");
        }
        return Duration.ofMillis(Math.round(Double.parseDouble(quantity.group(1)) * MILLIS.get(quantity.group(2))));
    }

    /** Reads {@code 50MB} or {@code 50MB/s} as bytes a second. */
    public static long parseRate(String text) {
        return parseBytes(text.replaceFirst("/s$", ""), "'" + text + "' is not a rate such as 500kB/s or 50MB/s");
    }

    public static @Nullable Long parseSize(@Nullable String text) {
        return text == null
                ? null
                : parseBytes(
                        text.matches("[0-9]+") ? text + "B" : text,
                        "'" + text + "' is not a size such as 500GB or 10TB");
    }

    private static long parseBytes(String text, String otherwise) {
        Matcher quantity = QUANTITY.matcher(text);
        if (quantity.matches()) {
            for (int unit = 0; unit < SIZES.size(); unit++) {
                if (SIZES.get(unit).equalsIgnoreCase(quantity.group(2))) {
                    return Math.round(Double.parseDouble(quantity.group(1)) * Math.pow(1_000, unit));
                }
            }
        }
        throw ExitCode.USAGE.because(otherwise);
    }
}
