package dev.decant.node.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.node.bulk.DiskSpace.Reservation;
import org.junit.jupiter.api.Test;

class DiskSpaceTest {
    private static final long MIB = 1 << 20;

    private long free = 100 * MIB;
    private final DiskSpace space = new DiskSpace(() -> free);

    @Test
    void theSameRoomIsNotPromisedTwice() {
        Reservation first = reserve(60);
        assertThatThrownBy(() -> reserve(60)).hasMessageContaining("nearly full");

        first.close();
        reserve(60).close();
        assertThat(space.unpromised()).isEqualTo(free);
    }

    @Test
    void whatHasBeenWrittenIsNotCountedTwice() {
        write(reserve(60), 40);

        assertThat(space.unpromised()).isEqualTo(40 * MIB);
    }

    @Test
    void aFileMayOutgrowItsEstimateButNotTheRoom() {
        Reservation reservation = reserve(1);

        assertThatThrownBy(() -> write(reservation, 100)).hasMessageContaining("nearly full");
        assertThat(free).isEqualTo(20 * MIB);
    }

    @Test
    void aFileGivesWayWhenClientsTakeItsRoom() {
        Reservation reservation = reserve(60);
        free -= 50 * MIB;

        assertThatThrownBy(() -> write(reservation, 1)).hasMessageContaining("nearly full");
    }

    private Reservation reserve(long mebibytes) {
        return space.reserve(mebibytes * MIB, () -> 20 * MIB);
    }

    private void write(Reservation reservation, int mebibytes) {
        for (int i = 0; i < mebibytes; i++) {
            free -= MIB;
            reservation.spend(MIB);
        }
    }
}
