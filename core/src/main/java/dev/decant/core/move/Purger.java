package dev.decant.core.move;

import dev.decant.core.row.Storage;
import java.util.concurrent.CompletableFuture;

/** Deletes a storage that every site has given up. */
public interface Purger {

    /** @param first whether this is the order's home, which the other sites wait for */
    CompletableFuture<Void> purge(String subject, Storage storage, boolean first);
}
