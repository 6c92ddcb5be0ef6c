package dev.decant.cluster.layout;

/** What a cluster keeps its tables in. */
public enum StoreKind {
    CASSANDRA,
    OWN
}
