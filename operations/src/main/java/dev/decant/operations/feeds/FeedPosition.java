package dev.decant.operations.feeds;

import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Tag;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * For every entry that the vector covers, the feed has given its key's state, or a later one.
 *
 * @param seat of the replica that was read last. Another one's log has the same writes at other positions, and repeats some
 * @param detour how far it has read on past tables that could not be read. It vouches for the entries of all storages without a lag
 * @param saves how often a detour has been stored, as one whose lags catch up comes no further
 */
public record FeedPosition(
        @Tag(1) long group,
        @Tag(2) LogVector vector,
        @Tag(3) int seat,
        @Tag(66) Optional<LogVector> detour,
        @Tag(67) List<Lag> lags,
        @Tag(68) long saves) {
    /** @param beyond where one storage stands, in the logs in which that is further than the position's vector */
    public record Lag(@Tag(1) String storage, @Tag(2) LogVector beyond) {}

    FeedPosition(long group, LogVector vector, int seat) {
        this(group, vector, seat, Optional.empty(), List.of(), 0);
    }

    /** In a group that is younger than the feed. */
    static FeedPosition first(long group) {
        return new FeedPosition(group, LogVector.EMPTY, Math.floorMod(group, Group.FULL_SEATS));
    }

    FeedPosition raise(LogVector read, int from) {
        return raise(read, from, List.of());
    }

    /** @param held the storages whose entries were passed over, and which stay where they are */
    FeedPosition raise(LogVector read, int from, Collection<String> held) {
        Map<String, LogVector> each = lagging();
        each.replaceAll((storage, at) -> held.contains(storage) ? at : at.raise(read));
        held.forEach(storage -> each.putIfAbsent(storage, furthest()));
        return standingAt(furthest().raise(read), each, from, saves);
    }

    FeedPosition merge(FeedPosition other) {
        Map<String, LogVector> each = lagging();
        Map<String, LogVector> theirs = other.lagging();
        theirs.keySet().forEach(storage -> each.putIfAbsent(storage, furthest()));
        each.replaceAll((storage, at) -> at.raise(theirs.getOrDefault(storage, other.furthest())));
        return standingAt(
                furthest().raise(other.furthest()),
                each,
                progressOf(other.furthest()) > progressOf(furthest()) ? other.seat : seat,
                Math.max(saves, other.saves));
    }

    private FeedPosition standingAt(LogVector furthest, Map<String, LogVector> each, int from, long saved) {
        LogVector least = each.values().stream().reduce(furthest, LogVector::lower);
        List<Lag> behind = each.entrySet().stream()
                .filter(it -> !it.getValue().covers(furthest))
                .map(it -> new Lag(it.getKey(), it.getValue().beyond(least)))
                .toList();
        return new FeedPosition(
                group, least, from, Optional.of(furthest).filter(it -> !behind.isEmpty()), behind, saved);
    }

    /** Where each storage stands that has not come as far as {@link #furthest}. */
    Map<String, LogVector> lagging() {
        Map<String, LogVector> each = new TreeMap<>();
        lags.forEach(it -> each.put(it.storage, vector.raise(it.beyond)));
        return each;
    }

    /** How far the entries of one storage have been dealt with. */
    LogVector of(String storage) {
        return lagging().getOrDefault(storage, furthest());
    }

    LogVector furthest() {
        return detour.orElse(vector);
    }

    boolean covers(FeedPosition other) {
        FeedPosition both = merge(other);
        return both.furthest().equals(furthest()) && both.lagging().equals(lagging());
    }

    /** A detour has a row of its own, so that it never displaces a vector. Earlier releases pass over that row. */
    Stream<FeedPosition> asRows() {
        FeedPosition plain = new FeedPosition(group, vector, seat);
        return detour.isEmpty()
                ? Stream.of(plain)
                : Stream.of(plain, new FeedPosition(group, vector, seat, detour, lags, saves + 1));
    }

    /** Of one of {@link #asRows}. It is greater for a row that is to replace this one. */
    long stamp() {
        return progressOf(furthest()) + saves;
    }

    private static long progressOf(LogVector vector) {
        return 1 + vector.logs().stream().mapToLong(vector::at).sum();
    }
}
