package dev.decant.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CompactionTurnsTest {
    private static final List<String> DISKS = List.of("a", "b");
    private static final long ROOM = CompactionTurns.LEAST_ROOM_BYTES;

    private final CompactionTurns<String> turns = new CompactionTurns<>();
    private final Set<String> farBehind = new HashSet<>();

    @Test
    void compactionsThatTookTheLastRoomTogetherGoOnOneAtATime() {
        assertThat(after(1, ROOM, true)).isEqualTo(DISKS);
        assertThat(after(1, ROOM - 1, true)).isEmpty();

        List<String> first = after(CompactionTurns.LOOKS_OF_A_REST, ROOM, true);
        assertThat(after(100, ROOM, true)).hasSize(1).isEqualTo(first);
        assertThat(after(1, ROOM, false)).hasSize(1).isNotEqualTo(first);
        assertThat(after(CompactionTurns.LOOKS_IN_TURNS, ROOM, false)).isEqualTo(DISKS);
    }

    @Test
    void oneThatFindsNoRoomEvenAloneGivesWay() {
        after(1, 0, true);
        List<String> first = after(CompactionTurns.LOOKS_OF_A_REST, ROOM, true);

        after(1, 0, true);

        assertThat(after(CompactionTurns.LOOKS_OF_A_REST, ROOM, true))
                .hasSize(1)
                .isNotEqualTo(first);
    }

    @Test
    void oneThatIsFarBehindTakesTheTurn() {
        after(1, 0, true);
        assertThat(after(CompactionTurns.LOOKS_OF_A_REST, ROOM, true)).containsExactly("b");

        farBehind.add("a");

        assertThat(after(1, ROOM, true)).containsExactly("a");
    }

    @Test
    void oneThatIsFarBehindAndFindsNoRoomGivesWayToo() {
        farBehind.add("a");
        after(1, 0, true);
        assertThat(after(CompactionTurns.LOOKS_OF_A_REST, ROOM, true)).containsExactly("a");

        after(1, 0, true);

        assertThat(after(2 * CompactionTurns.LOOKS_OF_A_REST, ROOM, true)).containsExactly("b");
        assertThat(after(1, ROOM, false)).containsExactly("a");
    }

    @Test
    void twoThatStayFarBehindTakeTurnsOfGrowingLength() {
        farBehind.addAll(DISKS);
        after(1, 0, true);
        assertThat(after(CompactionTurns.LOOKS_OF_A_REST, ROOM, true)).containsExactly("a");

        assertThat(after(CompactionTurns.LOOKS_OF_A_FIRST_TURN, ROOM, true)).containsExactly("b");
        assertThat(after(CompactionTurns.LOOKS_OF_A_FIRST_TURN, ROOM, true)).containsExactly("b");
        assertThat(after(CompactionTurns.LOOKS_OF_A_FIRST_TURN, ROOM, true)).containsExactly("a");
    }

    @Test
    void oneThatFoundNoRoomTriesAgainThoughAnotherStaysFarBehind() {
        farBehind.addAll(DISKS);
        after(1, 0, true);
        after(CompactionTurns.LOOKS_OF_A_REST, ROOM, true);
        after(1, 0, true);
        assertThat(after(CompactionTurns.LOOKS_OF_A_REST, ROOM, true)).containsExactly("b");

        assertThat(after(CompactionTurns.LOOKS_OF_A_FIRST_TURN, ROOM, true)).containsExactly("a");
    }

    @Test
    void theyTakeTurnsForAsLongAsThereIsNoRoomForAll() {
        turns.requireTurns();
        assertThat(after(1, ROOM, true)).hasSize(1);

        assertThat(after(1, ROOM, true)).isEqualTo(DISKS);
    }

    /** Gives those that may then compact. */
    private List<String> after(int looks, long usableBytes, boolean isCompacting) {
        for (int look = 0; look < looks; look++) {
            turns.look(usableBytes, DISKS, farBehind, disk -> isCompacting);
        }
        return DISKS.stream().filter(turns::allows).toList();
    }
}
