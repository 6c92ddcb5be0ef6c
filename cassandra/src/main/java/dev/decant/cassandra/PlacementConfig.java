package dev.decant.cassandra;

/** A keyspace on a ring. Its one table, {@code rows}, holds every storage of the placement. */
public record PlacementConfig(String ring, Profile profile) {
    /** Of a short name. With no underscore, so that no two names make the same keyspace. */
    public static final String NAME = "(?!catalog)[a-z][a-z0-9-]{0,39}";

    /** Matters only when the schema is made. */
    public enum Profile {
        /** A point read unpacks as little as it can. */
        HOT,
        /** The least disk. */
        COLD
    }

    public PlacementConfig {
        if (ring == null || profile == null) {
            throw new IllegalArgumentException("a placement needs a ring and a profile");
        }
    }
}
