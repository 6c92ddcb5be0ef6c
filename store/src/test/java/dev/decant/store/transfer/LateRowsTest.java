package dev.decant.store.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.store.transfer.CollectionNotes.Note;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateRowsTest {
    @Test
    void aMoveThatInheritsAnUnnotedFloorDoesNotSpeakForIt() {
        Note inheriting = new Note("c", 100, 100, 1);

        assertThat(LateRows.unnotedFloor(100, List.of(inheriting))).isEqualTo(100);
        assertThat(LateRows.unnotedFloor(200, List.of(inheriting, new Note("d", 200, 100, 1))))
                .isEqualTo(100);
    }

    @Test
    void aFloorThatANotedMoveHasSetMayBeInherited() {
        assertThat(LateRows.unnotedFloor(100, List.of(new Note("b", 100, 0, 1), new Note("c", 100, 100, 1))))
                .isZero();
    }
}
