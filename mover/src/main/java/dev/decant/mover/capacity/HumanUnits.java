package dev.decant.mover.capacity;

import java.time.Duration;
import java.util.Locale;

/** Sizes and times, as roughly as a person wants them. */
public final class HumanUnits {
    private static final String PREFIXES = "kMGTPE";

    private HumanUnits() {}

    public static String bytes(long bytes) {
        int power = (Long.toString(bytes).length() - 1) / 3;
        return power == 0
                ? bytes + " B"
                : String.format(Locale.ROOT, "%.1f %cB", bytes / Math.pow(1000, power), PREFIXES.charAt(power - 1));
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
