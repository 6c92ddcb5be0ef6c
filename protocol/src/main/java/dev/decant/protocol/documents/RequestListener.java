package dev.decant.protocol.documents;

import java.util.concurrent.CompletableFuture;

/** Hears of clients' requests, for whoever counts or times them. */
public interface RequestListener {
    void readBegan(CompletableFuture<?> read);

    void writeBegan(CompletableFuture<?> write);

    /** Calls to the table's storages have succeeded. */
    void used(String table);
}
