package dev.decant.storage.disk;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says which disks have the room to compact. Nobody knows beforehand how much a compaction will write, so all are halted once
 * the room is nearly gone, which deletes what they wrote. For a while they then take turns, or they would only meet again.
 * Those that are far behind go first, since their writes would soon be stopped. One that stays so gives way to the next. That
 * throws a compaction's work away, so each such turn is twice as long as the last.
 */
final class CompactionTurns<D> {
    static final long LEAST_ROOM_BYTES = 16 << 20;
    static final int LOOKS_OF_A_REST = 20;
    static final int LOOKS_IN_TURNS = 1200;
    static final int LOOKS_OF_A_FIRST_TURN = 120;

    /** They wait until another has had a whole turn, or one that never fits would keep the others from making room. */
    private final Set<D> foundNoRoom = new HashSet<>();

    private int looksSinceShortage = LOOKS_IN_TURNS;
    private int turns;
    private @Nullable D turn;
    private int looksOfThisTurn;
    private int looksOfATurn = LOOKS_OF_A_FIRST_TURN;

    /** One thread calls it, twice a second. */
    void look(long usableBytes, List<D> disks, Set<D> farBehind, Predicate<D> isCompacting) {
        looksSinceShortage = usableBytes < LEAST_ROOM_BYTES ? 0 : Math.min(LOOKS_IN_TURNS, looksSinceShortage + 1);
        if (looksSinceShortage == 0 && turn != null) {
            foundNoRoom.add(turn);
        }
        foundNoRoom.retainAll(farBehind);
        if (!isShort() || farBehind.size() < 2) {
            looksOfATurn = LOOKS_OF_A_FIRST_TURN;
        }
        D last = turn;
        boolean isOver = last != null && farBehind.size() > 1 && ++looksOfThisTurn >= looksOfATurn;
        if (isOver) {
            looksOfATurn *= 2;
            foundNoRoom.clear();
        }
        List<D> urgent = disks.stream()
                .filter(it -> farBehind.contains(it) && !foundNoRoom.contains(it))
                .toList();
        if (looksSinceShortage < LOOKS_OF_A_REST || !isShort() || disks.isEmpty()) {
            turn = null;
        } else if (!urgent.isEmpty()) {
            int place = last == null ? -1 : urgent.indexOf(last);
            turn = place >= 0 && !isOver ? last : urgent.get((place + 1) % urgent.size());
        } else if (turn == null || !disks.contains(turn) || !isCompacting.test(turn)) {
            turns = (turns + 1) % disks.size();
            turn = disks.get(turns);
        }
        if (!Objects.equals(turn, last)) {
            looksOfThisTurn = 0;
        }
    }

    /** For the next look, as there is no room for all at once. */
    void requireTurns() {
        looksSinceShortage = Math.min(looksSinceShortage, LOOKS_IN_TURNS - 2);
    }

    boolean isShort() {
        return looksSinceShortage < LOOKS_IN_TURNS;
    }

    boolean allows(D disk) {
        return !isShort() || disk.equals(turn);
    }
}
