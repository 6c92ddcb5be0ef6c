package dev.decant.mover.capacity;

import java.math.BigDecimal;
import java.time.Duration;

/** Sizes and times, as roughly as a person wants them. */
public final class HumanUnits {
    private static final String PREFIXES = "kMGTPE";

    private HumanUnits() {}

    public static String bytes(long bytes) {
        int power = (Long.toString(bytes).length() - 1) / 3;
        long tenths = Math.round(10.0 * bytes / Math.pow(1000, power));
        return power == 0 ? bytes + " B" : BigDecimal.valueOf(tenths, 1) + " " + PREFIXES.charAt(power - 1) + "B";
    }

    public static String roughly(Duration time) {
        if (time.toDays() >= 2) {
            return time.toDays() + "d";
        }
        if (time.toHours() >= 2) {
            return time.toHours() + "h";
        }
        return time.toMinutes() >= 2 ? time.toMinutes() + "m" : time.toSeconds() + "s";
    }
}
