package dev.decant.protocol.documents;

/** Hears of clients' requests, for whoever counts them. */
public interface RequestListener {
    /** Calls to the table's storages have succeeded. */
    void used(String table);
}
