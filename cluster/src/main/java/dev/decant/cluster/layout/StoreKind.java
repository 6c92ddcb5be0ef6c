package dev.decant.cluster.layout;

import dev.decant.cluster.ClusterException;

/** What a cluster keeps its tables in. */
public enum StoreKind {
    CASSANDRA,
    /**
     * Replicas on RocksDB, whose nodes start in a fraction of the time and memory, and whose purges wait for no dead machine.
     * Off, until it has passed every fault test and can take over a running cluster. Turn it on with {@code DECANT_STORE=own} to
     * try it on a new cluster. Journal 1561.
     */
    OWN;

    /** For a new cluster. One that exists goes by its own files. */
    public static StoreKind ofEnvironment() {
        String chosen = System.getenv().getOrDefault("DECANT_STORE", "");
        return switch (chosen) {
            case "", "cassandra" -> CASSANDRA;
            case "own" -> OWN;
            default -> throw new ClusterException("DECANT_STORE must be own or cassandra, not " + chosen);
        };
    }
}
