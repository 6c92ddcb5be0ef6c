package dev.decant.protocol.move;

import dev.decant.protocol.row.Storage;
import java.util.concurrent.CompletableFuture;

/** Deletes a storage that every site has given up. */
public interface StoragePurger {

    /** @param first whether this is the order's home, which the other sites wait for */
    CompletableFuture<Void> purge(String subject, Storage storage, boolean first);
}
