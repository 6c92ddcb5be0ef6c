package dev.decant.protocol.lease;

import static dev.decant.protocol.lease.NoteChannel.bytesOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.WakeupChannel;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeNoteTest {

    private static final HandshakeNote NOTE = noteOf(List.of("one", "two"));

    @Test
    void onlyItsServersKeyOpensANote() {
        assertThat(open(bytesOf(NOTE, "key"), "key")).contains(NOTE);
        assertThat(open(bytesOf(NOTE, "other"), "key")).isEmpty();
        assertThat(open(bytesOf(NOTE, ""), "")).isEmpty();
    }

    @Test
    void anyChangedOrCutNoteIsIgnored() {
        Random random = new Random(1);
        byte[] real = bytesOf(NOTE, "key");
        for (int i = 0; i < 2_000; i++) {
            byte[] changed = real.clone();
            changed[random.nextInt(changed.length)] ^= (byte) (1 + random.nextInt(255));

            assertThat(open(changed, "key")).isEmpty();
            assertThat(open(Arrays.copyOf(real, random.nextInt(real.length)), "key"))
                    .isEmpty();
        }
    }

    @Test
    void tablesThatDoNotFitAPacketAreAllLeftOut() {
        byte[] note = bytesOf(
                noteOf(IntStream.range(0, 500).mapToObj(n -> "table-" + n).toList()), "key");

        assertThat(note.length).isLessThan(WakeupChannel.MOST_NOTE_BYTES);
        assertThat(open(note, "key").orElseThrow().tables()).isEmpty();
    }

    private static Optional<HandshakeNote> open(byte[] note, String key) {
        return HandshakeNote.open(new NoteChannel(), note, server -> key);
    }

    private static HandshakeNote noteOf(List<String> tables) {
        return new HandshakeNote("s@1", "m@1", 5, "mover", Optional.of(tables));
    }
}
