package dev.decant.sim.nodes;

/** What may befall a file of a fill without any error. */
public enum FileMishap {
    ROW_DROPPED,
    DOCUMENT_ALTERED,
    KEY_ALTERED,
    /** Its builder finishes it, and has nothing. */
    FILE_LOST,
    /** On its way to one receiver, or on that one's disk. */
    BIT_FLIPPED,
    /** A receiver's disk says that it has ingested it, and has not. */
    INGEST_LOST,
    /** The file is sound, and its receiver's database shows all of it but one row. */
    INGEST_HIDES_ROW,
    INGEST_ALTERS_DOCUMENT,
    INGEST_ALTERS_KEY;

    /** Those that also happen by chance, in runs whose calls fail. */
    boolean isUsual() {
        return this == ROW_DROPPED || this == BIT_FLIPPED;
    }
}
