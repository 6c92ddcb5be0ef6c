package dev.decant.mover.groups;

import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.move.MoveTask;
import java.util.concurrent.CompletableFuture;

/** What the steps of a move have to do with this site's gathering of {@link LastWrites}. */
public interface CatchUps {
    /** Fails while this site has yet to succeed the table's retired home, or to catch up after its host's retirement. */
    CompletableFuture<Void> requireCaughtUp(TableFacts facts);

    /** Before this site confirms that the target is created. The sites that are retired by then can have no writes to it. */
    CompletableFuture<Void> noteNewCopy(MoveTask task);
}
