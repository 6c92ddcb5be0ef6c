package dev.decant.server.access;

/** What a token allows: a role, on the tables whose names begin with the prefix. */
public record Grant(String actor, Role role, String prefix) {
    public boolean covers(String table) {
        return table.startsWith(prefix);
    }

    public boolean coversAllTables() {
        return prefix.isEmpty();
    }
}
