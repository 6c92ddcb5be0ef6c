package dev.decant.operations.feeds;

import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Tag;

/**
 * For every entry that the vector covers, the feed has given its key's state, or a later one.
 *
 * @param seat of the replica that was read last. Another one's log has the same writes at other positions, and repeats some
 */
public record FeedPosition(
        @Tag(1) long group,
        @Tag(2) LogVector vector,
        @Tag(3) int seat) {
    /** In a group that is younger than the feed. */
    static FeedPosition first(long group) {
        return new FeedPosition(group, LogVector.EMPTY, Math.floorMod(group, Group.FULL_SEATS));
    }

    FeedPosition raise(LogVector read, int from) {
        return new FeedPosition(group, vector.raise(read), from);
    }

    FeedPosition merge(FeedPosition other) {
        return raise(other.vector, other.progress() > progress() ? other.seat : seat);
    }

    /** Greater for a position that covers this one. */
    long progress() {
        return 1 + vector.logs().stream().mapToLong(vector::at).sum();
    }
}
