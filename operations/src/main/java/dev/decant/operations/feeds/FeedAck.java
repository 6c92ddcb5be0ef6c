package dev.decant.operations.feeds;

import dev.decant.store.format.Tag;
import java.util.List;

/**
 * Where a feed stands once one answer's changes have been dealt with, in the groups that they came from.
 *
 * @param feed its id
 * @param scope the prefix of the tables that it speaks for. A token that sees only some of a feed's tables acknowledges only those
 */
public record FeedAck(
        @Tag(1) long feed, @Tag(2) String scope, @Tag(3) List<FeedPosition> positions) {
    List<FeedPosition> addedTo(List<FeedPosition> stored) {
        return stored.stream()
                .map(old -> positions.stream()
                        .filter(it -> it.group() == old.group())
                        .reduce(old, FeedPosition::merge))
                .toList();
    }
}
