package dev.decant.operations.feeds;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Row;
import java.util.List;

/**
 * One answer of a feed.
 *
 * @param isCaughtUp only without changes: all that this site had acknowledged when the call began has been reported and acknowledged
 */
public record FeedPage(List<Changed> changes, FeedAck ack, boolean isCaughtUp) {
    /** A key's state, which may be a deletion. */
    public record Changed(TableRef table, Row row) {}
}
