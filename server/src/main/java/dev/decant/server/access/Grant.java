package dev.decant.server.access;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a token allows: a role, on the tables whose names begin with the prefix.
 *
 * @param rate requests a second in each site, or null for any number
 */
public record Grant(
        String actor, Role role, String prefix, @Nullable Integer rate) {
    /** A word with an IPv4 address or a port in it. */
    private static final Pattern ADDRESS = Pattern.compile("(?<!\\S)\\S*(\\d+(\\.\\d+){3}|:\\d{4,5}\\b)\\S*");

    public Grant(String actor, Role role, String prefix) {
        this(actor, role, prefix, null);
    }

    public boolean covers(String table) {
        return table.startsWith(prefix);
    }

    public boolean coversAllTables() {
        return prefix.isEmpty();
    }

    /** The text of a storage failure. A token with a prefix is not told where the nodes are. */
    public String show(String failure) {
        return coversAllTables() || failure == null
                ? failure
                : ADDRESS.matcher(failure).replaceAll("[address]");
    }
}
