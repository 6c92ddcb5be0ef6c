package dev.decant.cassandra;

/** A keyspace on a ring. Its one table, {@code rows}, holds every storage of the placement. */
public record Placement(String ring, String keyspace, Profile profile) {
    /** Matters only when the schema is made. */
    public enum Profile {
        /** A point read unpacks as little as it can. */
        HOT,
        /** The least disk. */
        COLD
    }

    public Placement {
        if (ring == null || profile == null) {
            throw new IllegalArgumentException("a placement needs a ring and a profile");
        }
        if (keyspace == null || !keyspace.matches("[a-z][a-z0-9_]{0,47}")) {
            throw new IllegalArgumentException("a keyspace matches [a-z][a-z0-9_]{0,47}, and not: " + keyspace);
        }
    }
}
