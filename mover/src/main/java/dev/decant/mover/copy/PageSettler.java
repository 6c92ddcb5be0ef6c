package dev.decant.mover.copy;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.Storage;
import java.util.concurrent.CompletableFuture;

/** What a pass that settles does with each page: {@link dev.decant.protocol.port.RowStore#settle}, or less. */
public interface PageSettler {
    CompletableFuture<RowPage> settle(Storage storage, HashRange range, int limit);
}
