package dev.decant.operations.feeds;

import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Tag;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * For every entry that the vector covers, the feed has given its key's state, or a later one.
 *
 * @param seat of the replica that was read last. Another one's log has the same writes at other positions, and repeats some
 * @param detour how far it has read on past tables that could not be read. It vouches for the entries of all others
 * @param passedOver the storages of those tables
 */
public record FeedPosition(
        @Tag(1) long group,
        @Tag(2) LogVector vector,
        @Tag(3) int seat,
        @Tag(64) Optional<LogVector> detour,
        @Tag(65) List<String> passedOver) {
    FeedPosition(long group, LogVector vector, int seat) {
        this(group, vector, seat, Optional.empty(), List.of());
    }

    /** In a group that is younger than the feed. */
    static FeedPosition first(long group) {
        return new FeedPosition(group, LogVector.EMPTY, Math.floorMod(group, Group.FULL_SEATS));
    }

    FeedPosition raise(LogVector read, int from) {
        return new FeedPosition(group, vector.raise(read), from, detour, passedOver);
    }

    FeedPosition raiseDetour(LogVector read) {
        return new FeedPosition(group, vector, seat, Optional.of(detouredTo().raise(read)), passedOver);
    }

    FeedPosition passingOver(List<String> storages) {
        return new FeedPosition(
                group,
                vector,
                seat,
                detour,
                Stream.concat(passedOver.stream(), storages.stream()).distinct().toList());
    }

    FeedPosition withoutDetour() {
        return new FeedPosition(group, vector, seat);
    }

    LogVector detouredTo() {
        return detour.orElse(LogVector.EMPTY);
    }

    boolean hasDetour() {
        return !vector.covers(detouredTo());
    }

    LogVector furthest() {
        return vector.raise(detouredTo());
    }

    boolean covers(FeedPosition other) {
        return vector.covers(other.vector) && furthest().covers(other.detouredTo());
    }

    FeedPosition merge(FeedPosition other) {
        FeedPosition both = raise(other.vector, other.progress() > progress() ? other.seat : seat)
                .raiseDetour(other.detouredTo())
                .passingOver(other.passedOver);
        return both.hasDetour() ? both : both.withoutDetour();
    }

    /** Greater for a position that covers this one. */
    long progress() {
        return progressOf(vector);
    }

    static long progressOf(LogVector vector) {
        return 1 + vector.logs().stream().mapToLong(vector::at).sum();
    }
}
