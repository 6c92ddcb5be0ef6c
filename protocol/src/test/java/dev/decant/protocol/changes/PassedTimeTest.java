package dev.decant.protocol.changes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.changes.RepairCursors.Progress;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.MetadataRow;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PassedTimeTest {
    /** West's clocks have gone back by 600, so the greater number is the earlier time. */
    @Test
    void theEarliestOfTwoIsEarliestByEachSitesClocks() {
        PassedTime before = PassedTime.of(995);
        PassedTime after = new PassedTime(500, Map.of("west", 600L));

        assertThat(before.earliest(after))
                .isEqualTo(after.earliest(before))
                .isEqualTo(new PassedTime(500, Map.of("west", 495L)));
    }

    @Test
    void aCursorKeepsItsSetbacks() {
        Progress progress = new Progress(
                Mark.BEGINNING, new PassedTime(500, Map.of("west", 600L)), Optional.empty(), Optional.of("why"));

        assertThat(Progress.of(new MetadataRow("node", 1, progress.toBytes()))).isEqualTo(progress);
    }

    @Test
    void oneWithoutAnyHasTheBytesOfTheLastRelease() {
        byte[] bytes = HexFormat.of().parseHex("02b33b8c4ae92501026964cb21b33b8c4a010a77616974696e67466f72c530448e");

        assertThat(Progress.of(new MetadataRow("node", 1, bytes)).toBytes()).isEqualTo(bytes);
    }
}
