package dev.decant.operations.feeds;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Row;
import java.util.List;

/**
 * One answer of a feed.
 *
 * @param isCaughtUp only without changes: all that this site had acknowledged when the call began has been reported and acknowledged
 * @param hasMore whether further changes are likely to be waiting
 */
public record FeedPage(List<Changed> changes, FeedAck ack, boolean isCaughtUp, boolean hasMore) {
    /** A key's state, which may be a deletion. */
    public record Changed(TableRef table, Row row) {}
}
