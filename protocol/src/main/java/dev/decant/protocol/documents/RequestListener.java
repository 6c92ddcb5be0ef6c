package dev.decant.protocol.documents;

import dev.decant.protocol.row.Storage;

/** Hears of each read, write and page that a client asks of a table which exists, for whoever counts them. */
public interface RequestListener {
    /** For a page of a scan, which has no one key. */
    long NO_HASH = -1;

    void used(String table, Storage primary, long hash);
}
